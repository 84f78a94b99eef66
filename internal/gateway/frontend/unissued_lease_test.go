package frontend

import (
	"errors"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/rovana-cloud/kshard/internal/base/knownissue"
)

// The state of the fixture has no record of leases, like that of an upgraded cluster.
func TestKnownIssueUnissuedLeaseIsAccepted(t *testing.T) {
	f := startFixture(t, Options{})
	_, violation := f.client.Put(f.ctx, "/registry/events/default/event", "value", clientv3.WithLease(clientv3.LeaseID(encodeLeaseID(60, 7))))
	if violation == nil {
		violation = errors.New("a put succeeded with a lease that was never granted")
	} else if errors.Is(violation, rpctypes.ErrLeaseNotFound) {
		violation = nil
	}
	knownissue.ExpectFailure(t, violation, "never granted")
}
