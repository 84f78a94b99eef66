//go:build linux

package faults

import (
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var leadershipPattern = regexp.MustCompile(`"leadership changed".* shard=1 .*term=(\d+)`)

// parseLastTerm returns the term of shard 1 in the last change of leadership in log.
func parseLastTerm(t *testing.T, log string) int {
	matches := leadershipPattern.FindAllStringSubmatch(log, -1)
	require.NotEmpty(t, matches, "the log has no change of leadership")
	term, err := strconv.Atoi(matches[len(matches)-1][1])
	require.NoError(t, err)
	return term
}

// A stopping leader makes its only running follower campaign, whose disk stalls. If that follower requested
// votes before its term is durable, it could lead the term both before and after a crash.
func TestCandidateWithAStalledDiskRequestsNoVote(t *testing.T) {
	skipUnlessIsolated(t)
	a := startDiskFault(t, clusterOptions{storageNodeCount: 3, diskBytes: 512 << 20})
	_, _, lagging := a.listMembers()
	killNodes(lagging)
	a.writeMarkers()
	leader := a.waitForLeader(1)
	candidate := excludeNodes(a.listNodes(storageRole), leader, lagging)[0]
	time.Sleep(3 * time.Second) // The moves end, and idle replicas store their commit indexes.
	leaderProcess := leader.process
	term := parseLastTerm(t, leaderProcess.ReadLog(t))

	candidate.disk.blockWrites()
	leader.stopProcess()
	candidate.disk.unblockWrites()
	require.Equal(t, term, parseLastTerm(t, leaderProcess.ReadLog(t)), "the leader has received a term that was not durable")

	time.Sleep(time.Second) // The deferred requests find no voter.
	const leadershipText = "shard=1 is_leader=true"
	leadershipCount := strings.Count(candidate.process.ReadLog(t), leadershipText)
	lagging.startProcess()
	require.Equal(t, candidate, a.waitForLeader(1, leader))
	candidate.waitForLog(leadershipText, leadershipCount+1) // The status can name a leader before its log does.
	require.Greater(t, parseLastTerm(t, candidate.process.ReadLog(t)), term+1, "the follower has not campaigned during the stall")
	leader.startProcess()
	a.requireMarkers()
}
