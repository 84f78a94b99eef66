package operations

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/test/harness"
)

func TestCertificatesKeepGatewayHosts(t *testing.T) {
	const balancerName, balancerAddress = "kshard.example.com", "192.0.2.7"
	d := createDeployment(t, 1, allRoles, harness.RoleStorage)
	verifyHost := func(nodeName, host string) error {
		return d.loadTLSConfig(t, nodeName).Certificates[0].Leaf.VerifyHostname(host)
	}
	d.createCertificates(t, "--gateway-host", balancerName)
	d.createCertificates(t, "--gateway-host", balancerAddress)
	d.createCertificates(t, "--renew")
	d.roles = append(d.roles, harness.RoleGateway)
	d.writeClusterFile(t)
	require.Contains(t, d.createCertificates(t), "kept node-1.crt\nkept node-2.crt\nissued node-3.crt\n")
	for _, host := range []string{balancerName, balancerAddress} {
		require.NoError(t, verifyHost("node-1", host))
		require.Error(t, verifyHost("node-2", host))
		require.NoError(t, verifyHost("node-3", host))
	}

	d.createCertificates(t, "--renew", "--remove-gateway-host", balancerName)
	for _, nodeName := range []string{"node-1", "node-3"} {
		require.Error(t, verifyHost(nodeName, balancerName))
		require.NoError(t, verifyHost(nodeName, balancerAddress))
	}
}
