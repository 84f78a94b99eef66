package e2e

import (
	"bytes"
	"encoding/json"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"k8s.io/apimachinery/pkg/types"
	auditv1 "k8s.io/apiserver/pkg/apis/audit/v1"
)

// minStableWatchAge separates a resumed watch from one that is about to report expiry. It also
// exceeds the one second below which a reflector treats a closed watch as a reason to relist.
const minStableWatchAge = 3 * time.Second

// informerID identifies the requests of an informer. Two informers of one user that have the
// same path and selector share an ID.
type informerID struct {
	User     string
	Path     string
	Selector string
}

// auditLog is the path of the audit log of one run of an API server.
type auditLog string

// informerActivity is the summary of an auditLog.
type informerActivity struct {
	// stableWatchCounts counts the open watches that are at least minStableWatchAge old.
	stableWatchCounts map[informerID]int
	// openWatchCount counts the open watches of any age.
	openWatchCount int
	// listed holds the informers that read their whole range, by a list or by a streaming list,
	// after a watch of theirs had reached this server's storage. A reflector also relists if its
	// connection to a starting server fails, whatever the storage does.
	listed map[informerID]bool
	// resumed holds the informers whose first request to reach the storage was a plain watch.
	resumed map[informerID]bool
}

// storageStatusCodes are the answers to a watch that the storage can determine. A starting server
// refuses requests with other codes.
var storageStatusCodes = []int32{http.StatusOK, http.StatusGone, http.StatusInternalServerError, http.StatusGatewayTimeout}

func newAuditLog(t *testing.T) auditLog {
	return auditLog(filepath.Join(t.TempDir(), "audit.log"))
}

func (a auditLog) getFlags() []string {
	return []string{"--audit-policy-file=testdata/audit-policy.yaml", "--audit-log-path=" + string(a)}
}

func (a auditLog) readActivity(t *testing.T) informerActivity {
	content, err := os.ReadFile(string(a))
	require.NoError(t, err)
	content = content[:bytes.LastIndexByte(content, '\n')+1] // The last line may be incomplete.

	type openWatch struct {
		informer  informerID
		startTime time.Time
	}
	openWatches := map[types.UID]openWatch{}
	activity := informerActivity{stableWatchCounts: map[informerID]int{}, listed: map[informerID]bool{}, resumed: map[informerID]bool{}}
	hasWatched, hasListed := map[informerID]bool{}, map[informerID]bool{}
	for line := range bytes.Lines(content) {
		var event auditv1.Event
		require.NoError(t, json.Unmarshal(line, &event))
		if event.ResponseStatus == nil || !slices.Contains(storageStatusCodes, event.ResponseStatus.Code) {
			continue
		}
		requestURL, err := url.ParseRequestURI(event.RequestURI)
		require.NoError(t, err)
		query := requestURL.Query()
		informer := informerID{event.User.Username, requestURL.Path, query.Get("labelSelector") + query.Get("fieldSelector")}
		isStart := event.Verb == "watch" && event.Stage == auditv1.StageResponseStarted
		if event.Verb == "list" || (isStart && query.Get("sendInitialEvents") == "true") {
			hasListed[informer], activity.listed[informer] = true, hasWatched[informer]
		} else {
			// The end of a streaming list counts too, since the storage may have ended it.
			hasWatched[informer] = true
			activity.resumed[informer] = activity.resumed[informer] || !hasListed[informer]
		}
		if isStart && event.ResponseStatus.Code == http.StatusOK {
			openWatches[event.AuditID] = openWatch{informer, event.StageTimestamp.Time}
		} else {
			delete(openWatches, event.AuditID)
		}
	}
	activity.openWatchCount = len(openWatches)
	for _, open := range openWatches {
		if time.Since(open.startTime) >= minStableWatchAge {
			activity.stableWatchCounts[open.informer]++
		}
	}
	return activity
}
