package tools

import (
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/test/harness"
)

func (p *staticPod) fetchStatus(t *testing.T) string {
	return harness.RequireCommand(t, p.binary, "status", "--endpoints", p.clientAddress, "--cacert", p.getCredentialPath("ca.crt"),
		"--cert", p.getCredentialPath("admin.crt"), "--key", p.getCredentialPath("admin.key"))
}

func TestStatusWarnsOfAnotherPrefix(t *testing.T) {
	pod := startStaticPod(t)
	server := pod.startAPIServer(t)
	require.NotContains(t, pod.fetchStatus(t), "--etcd-prefix")
	server.Restart(t, "--etcd-prefix=/registry/second")
	harness.WaitUntil(t, "status names the prefix", func() error {
		if status := pod.fetchStatus(t); !strings.Contains(status, `--etcd-prefix "/registry/second", but key_prefix is "/registry"`) {
			return errors.New(status)
		}
		return nil
	})
}
