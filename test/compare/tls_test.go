package compare

import (
	"crypto/tls"
	"crypto/x509"
	"flag"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/test/harness"
)

var isTLSEnabled = flag.Bool("tls", false, "use mutual TLS for clients and between servers; not for etcd-split, commands, leader-kill or snapshot")

// createCertificates sets tlsConfig and certificateDirectory, and returns the latter, which is "" without -tls.
func (s *system) createCertificates(b *testing.B, clusterFile string) string {
	if !*isTLSEnabled {
		return ""
	}
	directory := filepath.Join(b.TempDir(), "pki")
	harness.RequireCommand(b, harness.BuildKshard(b), "certs", "--cluster-file", clusterFile, "--output-dir", directory)
	authority, err := os.ReadFile(filepath.Join(directory, "ca.crt"))
	require.NoError(b, err)
	pair, err := tls.LoadX509KeyPair(filepath.Join(directory, "client.crt"), filepath.Join(directory, "client.key"))
	require.NoError(b, err)
	s.tlsConfig = &tls.Config{RootCAs: x509.NewCertPool(), Certificates: []tls.Certificate{pair}}
	require.True(b, s.tlsConfig.RootCAs.AppendCertsFromPEM(authority))
	s.certificateDirectory = directory
	return directory
}

// createEtcdCertificates is createCertificates for any servers on loopback, which share "node-1".
func (s *system) createEtcdCertificates(b *testing.B) string {
	if !*isTLSEnabled {
		return ""
	}
	cluster := harness.StartCluster(b, harness.ClusterOptions{})
	cluster.Stop(b)
	return s.createCertificates(b, filepath.Join(cluster.Directory, "cluster.yaml"))
}

// listTLSFlags returns the server flags, which etcd and kshard name alike, or none if directory is "".
func listTLSFlags(directory, identity string) (flags []string) {
	if directory == "" {
		return nil
	}
	for _, prefix := range []string{"--", "--peer-"} {
		flags = append(flags, prefix+"cert-file", filepath.Join(directory, identity+".crt"),
			prefix+"key-file", filepath.Join(directory, identity+".key"), prefix+"trusted-ca-file", filepath.Join(directory, "ca.crt"))
	}
	return flags
}
