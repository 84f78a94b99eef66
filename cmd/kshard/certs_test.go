package main

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/server/pki"
)

func TestFormerAddressIsNoGatewayHost(t *testing.T) {
	const formerHost, gatewayHost = "192.0.2.4", "kshard.example.com"
	sample, err := os.ReadFile("../../deploy/cluster.yaml")
	require.NoError(t, err)
	for _, hasHostsFile := range []bool{true, false} {
		directory := t.TempDir()
		clusterFile, outputDirectory := filepath.Join(directory, "cluster.yaml"), filepath.Join(directory, "pki")
		runCerts := func(host string, flags ...string) {
			require.NoError(t, os.WriteFile(clusterFile, []byte(strings.ReplaceAll(string(sample), formerHost, host)), 0o600))
			command := newCertsCommand()
			command.SetOut(io.Discard)
			command.SetArgs(append(flags, "--cluster-file", clusterFile, "--output-dir", outputDirectory))
			require.NoError(t, command.Execute())
		}
		runCerts(formerHost, "--gateway-host", gatewayHost)
		if !hasHostsFile {
			require.NoError(t, os.RemoveAll(filepath.Join(outputDirectory, "gateway-hosts")))
		}
		runCerts("192.0.2.44", "--renew")
		authority, err := pki.OpenAuthority(outputDirectory, "")
		require.NoError(t, err)
		for _, name := range []string{"node-4", "node-5"} {
			hosts, err := authority.ListHosts(name)
			require.NoError(t, err)
			require.Contains(t, hosts, gatewayHost)
			require.NotContains(t, hosts, formerHost)
		}
	}
}

func TestRenewalCreatesNoAuthority(t *testing.T) {
	command := newRootCommand()
	command.SetOut(io.Discard)
	command.SetArgs([]string{"certs", "--renew", "--cluster-file", "../../deploy/cluster.yaml", "--output-dir", t.TempDir()})
	require.ErrorContains(t, command.Execute(), "--renew needs the cluster's CA")
}
