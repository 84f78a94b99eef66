package pki

import (
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/knownissue"
)

// v0.5.0 lets every certificate write that lacks MetricsUnit. A reader certificate of v0.6.0 has only ReaderUnit, also after its renewal.
func TestKnownIssueRenewedReaderOfV060CanWriteOnV050(t *testing.T) {
	authority, err := OpenAuthority(t.TempDir(), "test")
	require.NoError(t, err)
	files := GetFiles(authority.directory, "reader")
	require.NoError(t, authority.writeCertificate(files, time.Hour, &x509.Certificate{Subject: pkix.Name{OrganizationalUnit: []string{ReaderUnit}}}))
	require.NoError(t, authority.IssueCertificate(Subject{Name: "reader", Unit: ReaderUnit}, time.Hour))
	pair, err := loadPairFromBundle(files)
	require.NoError(t, err)

	var violation error
	if !HasUnit(pair.Leaf, MetricsUnit) {
		violation = errors.New("the renewed reader certificate lacks MetricsUnit, so v0.5.0 lets it write")
	}
	knownissue.ExpectFailure(t, violation, "lets it write")
}
