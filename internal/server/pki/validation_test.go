package pki

import (
	"crypto/x509"
	"log/slog"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReloadKeepsThePreviousFilesIfHandshakesWouldFail(t *testing.T) {
	server := Subject{Name: "node", Unit: NodeUnit, Hosts: []string{"127.0.0.1"}}
	for name, installFiles := range map[string]func(*Authority, Files) error{
		"expired certificate": func(authority *Authority, _ Files) error { return authority.IssueCertificate(server, time.Second) },
		"client certificate": func(authority *Authority, _ Files) error {
			return authority.IssueCertificate(Subject{Name: server.Name, Unit: ClientUnit}, time.Hour)
		},
		"certificate of another node": func(authority *Authority, _ Files) error {
			return authority.IssueCertificate(Subject{Name: server.Name, Unit: NodeUnit, Hosts: []string{"127.0.0.2"}}, time.Hour)
		},
		"certificate without clientAuth": func(authority *Authority, files Files) error {
			return authority.writeCertificate(files, time.Hour, &x509.Certificate{
				IPAddresses: []net.IP{net.ParseIP(server.Hosts[0])}, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
			})
		},
		"truncated second CA": func(_ *Authority, files Files) error {
			text, err := os.ReadFile(files.TrustedAuthorities)
			if err != nil {
				return err
			}
			return os.WriteFile(files.TrustedAuthorities, append(text, text[:len(text)-100]...), 0o600)
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				directory := t.TempDir()
				authority, err := OpenAuthority(directory, "test")
				require.NoError(t, err)
				require.NoError(t, authority.IssueCertificate(server, time.Hour))
				files := GetFiles(directory, server.Name)
				credentials, err := LoadCredentials(files, slog.New(slog.DiscardHandler), CheckServerUsage)
				require.NoError(t, err)
				credentials.SetPeerHost(server.Hosts[0])
				expected := credentials.GetCertificate()
				require.NoError(t, installFiles(authority, files))
				time.Sleep(2 * reloadInterval)
				require.Same(t, expected, credentials.GetCertificate())
			})
		})
	}
}

func TestClientPortAcceptsAnotherAuthorityOnlyOnceItIsTrusted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := Subject{Name: "node", Unit: NodeUnit, Hosts: []string{"127.0.0.1"}}
		directory := t.TempDir()
		authority, err := OpenAuthority(directory, "test")
		require.NoError(t, err)
		require.NoError(t, authority.IssueCertificate(server, time.Hour))
		files := GetFiles(directory, server.Name)
		credentials, err := LoadCredentials(files, slog.New(slog.DiscardHandler), CheckServerUsage)
		require.NoError(t, err)
		previous := credentials.GetCertificate()

		other, err := OpenAuthority(t.TempDir(), "test")
		require.NoError(t, err)
		otherAuthorityPath := GetFiles(other.directory, server.Name).TrustedAuthorities
		other.directory = directory
		require.NoError(t, other.IssueCertificate(server, time.Hour))
		time.Sleep(2 * reloadInterval)
		require.Same(t, previous, credentials.GetCertificate())

		require.NoError(t, os.Rename(otherAuthorityPath, files.TrustedAuthorities))
		time.Sleep(2 * reloadInterval)
		require.NoError(t, credentials.GetCertificate().CheckSignatureFrom(other.pair.Leaf))
	})
}

func TestClientPortReloadsAChangedAuthorityFile(t *testing.T) {
	for name, isRenewed := range map[string]bool{"alone": false, "with a renewed certificate": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				server := Subject{Name: "node", Unit: NodeUnit, Hosts: []string{"127.0.0.1"}}
				directory := t.TempDir()
				authority, err := OpenAuthority(directory, "test")
				require.NoError(t, err)
				require.NoError(t, authority.IssueCertificate(server, time.Hour))
				files := GetFiles(directory, server.Name)
				credentials, err := LoadCredentials(files, slog.New(slog.DiscardHandler), CheckServerUsage)
				require.NoError(t, err)

				if isRenewed {
					require.NoError(t, authority.IssueCertificate(server, 2*time.Hour))
				}
				other, err := OpenAuthority(t.TempDir(), "test")
				require.NoError(t, err)
				require.NoError(t, os.Rename(GetFiles(other.directory, server.Name).TrustedAuthorities, files.TrustedAuthorities))
				time.Sleep(2 * reloadInterval)

				expected := x509.NewCertPool()
				expected.AddCert(other.pair.Leaf)
				require.True(t, expected.Equal(credentials.createConfig(nil).ClientCAs), "the client port trusts the previous CA")
			})
		})
	}
}
