package pki

import (
	"log/slog"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCertificatesFollowTheirSubject(t *testing.T) {
	directory := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		authority, err := OpenAuthority(directory, "test")
		require.NoError(t, err)
		subject := Subject{Name: "node-1", Unit: NodeUnit, Hosts: []string{"10.0.0.1", "node.example.com"}}
		require.False(t, authority.HasCertificate(subject))
		require.NoError(t, authority.IssueCertificate(subject, time.Hour))

		authority, err = OpenAuthority(directory, "test")
		require.NoError(t, err)
		require.True(t, authority.HasCertificate(subject))
		require.False(t, authority.HasCertificate(Subject{Name: "node-1", Hosts: []string{"10.0.0.2"}}))
		time.Sleep(2 * time.Hour)
		require.False(t, authority.HasCertificate(subject))
	})
	info, err := os.Stat(GetFiles(directory, "node-1").Key)
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o600), info.Mode())

	require.NoError(t, os.Remove(GetFiles(directory, authorityName).Key))
	_, err = OpenAuthority(directory, "test")
	require.ErrorContains(t, err, "needs both ca.crt and ca.key")
}

func TestCredentialsReloadOnlyValidFiles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := t.TempDir()
		authority, err := OpenAuthority(directory, "test")
		require.NoError(t, err)
		require.NoError(t, authority.IssueCertificate(Subject{Name: "user", Unit: ClientUnit}, time.Hour))
		files := GetFiles(directory, "user")
		credentials, err := LoadCredentials(files, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		require.ErrorContains(t, CheckUnit(credentials.GetCertificate(), AdminUnit), "lacks the organizational unit kshard-admin")

		require.NoError(t, os.WriteFile(files.Certificate, []byte("truncated"), 0o600))
		time.Sleep(reloadInterval)
		require.NoError(t, CheckUnit(credentials.GetCertificate(), ClientUnit))

		require.NoError(t, authority.IssueCertificate(Subject{Name: "user", Unit: AdminUnit}, time.Hour))
		time.Sleep(reloadInterval)
		require.NoError(t, CheckUnit(credentials.GetCertificate(), AdminUnit))
	})
}
