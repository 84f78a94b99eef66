package e2e

import (
	"bytes"
	"encoding/json"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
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
	// after this server had accepted a watch from them. Storage can cause a relist only inside
	// such a watch; a reflector also relists if its connection to a starting server fails.
	listed map[informerID]bool
}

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
	activity := informerActivity{stableWatchCounts: map[informerID]int{}, listed: map[informerID]bool{}}
	hasWatched := map[informerID]bool{}
	for line := range bytes.Lines(content) {
		var event auditv1.Event
		require.NoError(t, json.Unmarshal(line, &event))
		if event.ResponseStatus == nil || event.ResponseStatus.Code != http.StatusOK {
			continue
		}
		requestURL, err := url.ParseRequestURI(event.RequestURI)
		require.NoError(t, err)
		query := requestURL.Query()
		informer := informerID{event.User.Username, requestURL.Path, query.Get("labelSelector") + query.Get("fieldSelector")}
		if event.Verb != "list" && query.Get("sendInitialEvents") != "true" {
			hasWatched[informer] = true
		} else if hasWatched[informer] {
			activity.listed[informer] = true
		}
		if event.Verb == "watch" && event.Stage == auditv1.StageResponseStarted {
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
