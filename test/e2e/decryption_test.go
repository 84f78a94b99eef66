package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/rovana-cloud/kshard/test/harness"
	"github.com/rovana-cloud/kshard/test/harness/kube"
)

func TestSharedServerWithoutAKeyIsNotReady(t *testing.T) {
	cluster := harness.StartCluster(t, harness.ClusterOptions{})
	controlPlane := kube.NewControlPlane(t, cluster.Endpoints)
	controlPlane.Version = kube.KshardAPIServer
	server, ctx := controlPlane.StartAPIServer(t, newEncryptionFlag(t)), harness.NewContext(t)
	_, err := server.Client.CoreV1().Secrets("kube-system").Create(ctx, &corev1.Secret{ObjectMeta: metav1.ObjectMeta{Name: "example"}}, metav1.CreateOptions{})
	require.NoError(t, err)
	server.Kill()
	otherConfig := strings.Replace(encryptionConfig, `"name": "test"`, `"name": "other"`, 1)
	server.Launch(t, "--encryption-provider-config="+kube.WriteTemporaryFile(t, "other.json", []byte(otherConfig)))
	harness.WaitUntil(t, "the server reports the Secret", func() error {
		body, err := server.Client.RESTClient().Get().AbsPath("/readyz/kshard-decryption").DoRaw(ctx)
		if err == nil || !strings.Contains(string(body), "/registry/secrets/kube-system/example") {
			return fmt.Errorf("the check returned %q and %q", body, fmt.Sprint(err))
		}
		return nil
	})
	_, err = harness.NewClient(t, cluster.Endpoints).Delete(ctx, "/registry/secrets/kube-system/example")
	require.NoError(t, err)
	server.WaitUntilReady(t)
}
