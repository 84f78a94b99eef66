package harness

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"
)

// The bucket and the credentials of every S3Server.
const (
	S3Bucket    = "backups"
	S3AccessKey = "test-access-key"
	S3SecretKey = "test-secret-key"
)

// S3Server is a SeaweedFS process on the loopback interface.
type S3Server struct {
	// Client lets a test inspect and damage the bucket.
	Client   *minio.Client
	Process  *Process
	endpoint string
	logPath  string
	argv     []string
}

// StartS3Server starts a server with the empty bucket S3Bucket.
func StartS3Server(t testing.TB) *S3Server {
	t.Helper()
	directory := t.TempDir()
	configPath := filepath.Join(directory, "s3.json")
	config := fmt.Sprintf(`{"identities": [{"name": "test", "actions": ["Admin"], "credentials": [{"accessKey": %q, "secretKey": %q}]}]}`, S3AccessKey, S3SecretKey)
	require.NoError(t, os.WriteFile(configPath, []byte(config), 0o600))
	portFlags := []string{"s3.port", "s3.port.grpc", "master.port", "master.port.grpc", "volume.port", "volume.port.grpc", "filer.port", "filer.port.grpc"}
	port := ReservePorts(t, len(portFlags))
	s := &S3Server{endpoint: FormatLoopbackAddress(port), logPath: filepath.Join(directory, "weed.log"), argv: []string{
		FindProgram(t, "weed"), "-logtostderr", "server", "-dir=" + directory, "-ip=127.0.0.1", "-master.telemetry=false", "-master.raftHashicorp", "-master.electionTimeout=500ms",
		"-master.volumeSizeLimitMB=4096", "-volume.max=64", "-volume.minFreeSpace=0", "-s3", "-s3.config=" + configPath, "-s3.port.iceberg=0",
	}}
	for index, name := range portFlags {
		s.argv = append(s.argv, "-"+name+"="+strconv.Itoa(port+index))
	}
	var err error
	s.Client, err = minio.New(s.endpoint, &minio.Options{Creds: credentials.NewStaticV4(S3AccessKey, S3SecretKey, ""), Region: "us-east-1", MaxRetries: 1})
	require.NoError(t, err)
	s.Start(t)
	return s
}

// Start starts the process, also after Process.Kill, and waits until it stores objects.
func (s *S3Server) Start(t testing.TB) {
	t.Helper()
	s.Process = StartProcess(t, s.logPath, s.argv...)
	s.Process.WaitUntil(t, "the S3 server stores an object", func() error {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		_ = s.Client.MakeBucket(ctx, S3Bucket, minio.MakeBucketOptions{}) // It exists after the first success.
		_, err := s.Client.PutObject(ctx, S3Bucket, "probe", strings.NewReader("probe"), 5, minio.PutObjectOptions{})
		return err
	})
}

// GetURL returns the URL of key. A command also needs SetS3Credentials.
func (s *S3Server) GetURL(key string) string {
	return fmt.Sprintf("s3://%s/%s?region=us-east-1&endpoint=http://%s", S3Bucket, key, s.endpoint)
}

// SetS3Credentials passes the credentials of S3Server to all later commands of the test process.
func SetS3Credentials() {
	for name, value := range map[string]string{"AWS_ACCESS_KEY_ID": S3AccessKey, "AWS_SECRET_ACCESS_KEY": S3SecretKey, "AWS_SESSION_TOKEN": ""} {
		_ = os.Setenv(name, value) // It fails only for an invalid name.
	}
}
