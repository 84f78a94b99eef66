package node

import (
	"cmp"
	"strings"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
)

const (
	// identityLeasePath follows --etcd-prefix in the key that every API server renews each 10 seconds.
	identityLeasePath = "/leases/kube-system/apiserver-"
	// foreignPrefixTimeout covers three renewals.
	foreignPrefixTimeout = 35 * time.Second
)

// prefixDetector notices API servers whose --etcd-prefix is not the cluster's key prefix.
type prefixDetector struct {
	// foreignPrefix is the last such prefix, and is reported until expiryTime.
	foreignPrefix string
	expiryTime    time.Duration
}

func (d *prefixDetector) observeWrite(loop *eventloop.Loop, view *cluster.View, key string) {
	prefix, _, isIdentityLease := strings.Cut(key, identityLeasePath)
	if isIdentityLease && prefix != view.GetState().KeyPrefix {
		d.foreignPrefix, d.expiryTime = cmp.Or(prefix, "/"), loop.GetTime()+foreignPrefixTimeout
	}
}

// getForeignPrefix returns "" if no recent API server has used one.
func (d *prefixDetector) getForeignPrefix(now time.Duration) string {
	if now >= d.expiryTime {
		return ""
	}
	return d.foreignPrefix
}
