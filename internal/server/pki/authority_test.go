package pki

import (
	"crypto/x509"
	"crypto/x509/pkix"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAuthorityOpensFromABundle(t *testing.T) {
	var bundle []byte
	var current *Authority
	for range 2 {
		var err error
		current, err = OpenAuthority(t.TempDir(), "test")
		require.NoError(t, err)
		certificate, err := os.ReadFile(GetFiles(current.directory, authorityName).Certificate)
		require.NoError(t, err)
		bundle = append(bundle, certificate...)
	}
	require.NoError(t, os.WriteFile(GetFiles(current.directory, authorityName).Certificate, bundle, 0o600))
	reopened, err := OpenAuthority(current.directory, "test")
	require.NoError(t, err)
	require.True(t, reopened.pair.Leaf.Equal(current.pair.Leaf))
}

func TestExpiredAuthorityIsRefused(t *testing.T) {
	directory := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		_, err := OpenAuthority(directory, "test")
		require.NoError(t, err)
		time.Sleep(authorityValidity + time.Hour)
		_, err = OpenAuthority(directory, "test")
		require.ErrorContains(t, err, "expired")
	})
}

// v0.5.0 lets every certificate write that lacks MetricsUnit, and v0.6.0 refuses a reader that has it.
func TestReaderCertificateHasTheUnitsThatEarlierReleasesNeed(t *testing.T) {
	authority, err := OpenAuthority(t.TempDir(), "test")
	require.NoError(t, err)
	files := GetFiles(authority.directory, "reader")
	requireIssuedUnits := func(expected ...string) {
		require.NoError(t, authority.IssueCertificate(Subject{Name: "reader", Unit: ReaderUnit}, time.Hour))
		pair, err := loadPairFromBundle(files)
		require.NoError(t, err)
		require.ElementsMatch(t, expected, pair.Leaf.Subject.OrganizationalUnit)
		require.NoError(t, AuthorizeClient(pair.Leaf))
	}
	requireIssuedUnits(ReaderUnit, MetricsUnit)
	requireIssuedUnits(ReaderUnit, MetricsUnit)
	require.NoError(t, authority.writeCertificate(files, time.Hour, &x509.Certificate{Subject: pkix.Name{OrganizationalUnit: []string{ReaderUnit}}}))
	requireIssuedUnits(ReaderUnit)
}
