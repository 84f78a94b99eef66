package backup

import (
	"io/fs"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/tools/objectstore"
	"github.com/rovana-cloud/kshard/internal/tools/objectstore/s3test"
)

func TestCredentialsThatCannotReadCreateABackupButReplaceNone(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "access")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	server := s3test.StartServer(t)
	store, err := objectstore.Open(server.GetURL("daily.backup"))
	require.NoError(t, err)
	server.SetInterceptor(func(response http.ResponseWriter, request *http.Request, serve http.HandlerFunc) {
		if request.Method == http.MethodGet {
			s3test.WriteError(response, http.StatusForbidden, "AccessDenied")
		} else {
			serve(response, request)
		}
	})
	writeBackup := func(clusterID uint64) error {
		return Target{Store: store}.WriteBackup(t.Context(), Manifest{ClusterID: clusterID, KeyPrefix: "/registry", Revision: 5, Ceiling: 5}, func(func([]domain.KeyValue, error) bool) {})
	}
	require.NoError(t, writeBackup(1))
	require.ErrorIs(t, writeBackup(2), fs.ErrExist)
	server.SetInterceptor(nil)
	file, err := OpenObject(t.Context(), store, nil)
	require.NoError(t, err)
	defer file.Close()
	require.EqualValues(t, 1, file.Manifest.ClusterID)
}
