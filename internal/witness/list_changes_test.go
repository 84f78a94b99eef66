package witness

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

var listSeedCount = flag.Int("list-seeds", 12, "the number of seeds of TestListChangesLoseNoAttestedLSN")

const (
	// The nodes up to maxModelWitnessCount can become witnesses. Two storage nodes follow.
	maxModelWitnessCount = 7
	modelStepCount       = 400
)

// listModel runs real services beside a model of the catalog and of the controller's changes of the witnesses. Views
// may lag without bound, and a snapshot has the view of its time.
type listModel struct {
	*testCluster
	// views holds every state of the catalog. waitsForMerges is false for a controller that breaks the protocol.
	views          []Members
	waitsForMerges bool
	snapshots      map[domain.NodeID][]testDisk
	// isLost marks the nodes that have lost state, until they are verified again.
	isLost, isIsolated map[domain.NodeID]bool
	// isSkipped marks the nodes that receive no LSN from an attester.
	isSkipped map[domain.NodeID]bool
	waiters   []*testWaiter
	// passedStarts holds the first LSN of each incarnation that has passed its check.
	passedStarts map[uint64]DurableLSN
	// startCounts orders the incarnations.
	startCounts map[uint64]int
	counts      map[string]int
}

func (m *listModel) getCurrentView() Members { return m.views[len(m.views)-1] }

func (m *listModel) drawNode() *testNode { return m.nodes[1+m.Random.IntN(len(m.nodes)-1)] }

func (m *listModel) publishView(coordinators, leaving []domain.NodeID) {
	m.views = append(m.views, Members{CatalogVersion: uint64(len(m.views) + 1), Coordinators: slices.Sorted(slices.Values(coordinators)), LeavingCoordinators: leaving})
}

// deliverView gives the node the current view. It may reach the disk only later.
func (m *listModel) deliverView(n *testNode) {
	if !n.isRunning() || n.isRolledBack {
		return
	}
	n.Run(func() {
		if n.members = m.getCurrentView(); m.Random.IntN(2) == 0 {
			n.disk.members = n.members
		}
		if n.hasPassed && !m.isCatalogMember(n.id) {
			n.disk.lacksCatalogReplica = true
		}
		n.service.StartMerge()
	})
}

func (m *listModel) isCatalogMember(id domain.NodeID) bool {
	return m.getCurrentView().isWitness(id) || slices.Contains(m.getCurrentView().LeavingCoordinators, id)
}

// toleratesLosses reports whether the lost nodes and candidate are a minority of witnesses, with those that are leaving.
func (m *listModel) toleratesLosses(witnesses []domain.NodeID, candidate domain.NodeID) bool {
	lostCount := 0
	for _, n := range m.nodes[1:] {
		if (m.isLost[n.id] || n.id == candidate) && (m.isCatalogMember(n.id) || slices.Contains(witnesses, n.id)) {
			lostCount++
		}
	}
	return lostCount <= (len(witnesses)-1)/2
}

// changeList is replicaController.updateWitnesses, or the drop of a leaving replica, after waitForMerges.
func (m *listModel) changeList() {
	view := m.getCurrentView()
	merged := slices.DeleteFunc(slices.Clone(view.Coordinators), func(id domain.NodeID) bool {
		n := m.nodes[id]
		return !n.isRunning() || !n.hasPassed || n.members.CatalogVersion < view.CatalogVersion || n.service.NeedsMerge()
	})
	if m.waitsForMerges && len(merged) < view.getMajority() {
		return
	}
	if len(view.LeavingCoordinators) > 0 {
		m.publishView(view.Coordinators, nil)
		return
	}
	next, leaving, kind := slices.Clone(view.Coordinators), []domain.NodeID(nil), m.Random.IntN(4)
	if kind != 0 {
		index := m.Random.IntN(len(next))
		leaving, next = []domain.NodeID{view.Coordinators[index]}, slices.Delete(next, index, index+1)
	}
	added := m.nodes[1+m.Random.IntN(maxModelWitnessCount)]
	if kind != 1 {
		// The node must first have received a replica, which needs a view without it.
		if !added.isRunning() || !added.hasPassed || m.isCatalogMember(added.id) || !added.disk.lacksCatalogReplica || added.service.getMembers().isWitness(added.id) {
			return
		}
		next = append(next, added.id)
	}
	if len(next) < 3 || !m.toleratesLosses(next, 0) {
		return
	}
	if kind != 1 {
		added.Run(func() { added.service.NoteCatalogReplica(false) })
		m.waitUntil("the replica is created", func() bool { return added.disk.state == StateNew || added.isRolledBack })
		added.disk.lacksCatalogReplica, m.snapshots[added.id] = false, nil
		m.publishView(view.Coordinators, nil)
		m.views[len(m.views)-1].JoiningCoordinators = []domain.NodeID{added.id}
	}
	m.counts["list changes"]++
	m.publishView(next, leaving)
}

// rollBackDisk restores an earlier snapshot after a restart of the machine.
func (m *listModel) rollBackDisk(n *testNode) {
	if snapshots := m.snapshots[n.id]; len(snapshots) > 0 && (!m.isCatalogMember(n.id) && n.id > maxModelWitnessCount || m.isCatalogMember(n.id) && m.toleratesLosses(m.getCurrentView().Coordinators, n.id)) {
		n.Crash()
		n.disk, n.hasBootRecord, m.isLost[n.id] = snapshots[m.Random.IntN(len(snapshots))].cloneDisk(), false, true
		m.counts["rollbacks"]++
		m.startNodes(n)
	}
}

// observeNodes replaces the disks that have failed their check, and records the others.
func (m *listModel) observeNodes() bool {
	for _, n := range m.nodes[1:] {
		switch lsn := n.service.GetOwnLSN(); {
		case m.startCounts[lsn.Incarnation] == 0:
			m.startCounts[lsn.Incarnation] = len(m.startCounts) + 1
		case n.isRunning() && n.isRolledBack:
			m.counts["detected rollbacks"]++
			n.Crash()
			n.disk = testDisk{id: domain.DiskID(100 + m.counts["detected rollbacks"]), state: StateWiped, values: map[string][]byte{}, members: n.members}
			n.hasBootRecord, m.snapshots[n.id] = false, nil
			m.startNodes(n)
		case n.hasPassed:
			m.passedStarts[lsn.Incarnation] = *lsn
			m.isLost[n.id] = m.isLost[n.id] && m.isCatalogMember(n.id) && (n.service.GetState() != StateVerified || !n.service.getMembers().isWitness(n.id))
		}
	}
	return false
}

func (m *listModel) runStep() {
	switch n, choice := m.drawNode(), m.Random.IntN(40); {
	case choice < 12:
		for range 3 {
			m.deliverView(m.drawNode())
		}
	case choice < 20:
		m.changeList()
		for index := 0; index < 4 && !m.waitsForMerges; index++ {
			m.changeList()
		}
	case choice < 26:
		witnesses := m.getCurrentView().Coordinators
		m.isSkipped = map[domain.NodeID]bool{}
		for _, index := range m.Random.Perm(len(witnesses))[:(len(witnesses)-1)/2+m.Random.IntN(4)/3] {
			m.isSkipped[witnesses[index]] = true
		}
		if m.Random.IntN(2) == 0 {
			n = m.nodes[len(m.nodes)-1]
		}
		if attester := m.drawNode(); n.isRunning() && n.hasPassed && attester.isRunning() && attester.hasPassed {
			m.waiters = append(m.waiters, m.startAttestation(n, attester))
		}
	case choice < 28:
		m.snapshots[n.id] = append(m.snapshots[n.id], n.disk.cloneDisk())
	case choice < 31:
		m.rollBackDisk(n)
	case choice < 33:
		n.Crash()
		n.hasBootRecord = n.hasBootRecord && m.Random.IntN(3) > 0
	case choice < 37:
		for _, stopped := range m.nodes[1:] {
			if !stopped.isRunning() && m.Random.IntN(2) == 0 {
				m.startNodes(stopped)
			}
		}
	default:
		m.isSkipped = nil
		isolationRate := []float64{0, 0.3, 0.5}[m.Random.IntN(3)]
		for _, other := range m.nodes[1:] {
			m.isIsolated[other.id] = m.Random.Float64() < isolationRate
		}
	}
	m.RunUntil(m.DrawDuration(0, 2*time.Second>>m.Random.IntN(12)), m.observeNodes)
}

// filterMessage gives each LSN few holders. No guarantee may depend on reports, or on more than a majority.
func (m *listModel) filterMessage(from, to domain.NodeID, message wire.Message) bool {
	if request, isQuery := message.(*query); isQuery && request.Disk != 0 && request.LSN.Disk != 0 && m.isSkipped[to] {
		return false
	}
	report, isReport := message.(*Report)
	return m.isIsolated[from] == m.isIsolated[to] && (!isReport || report.LSN.Disk > firstIncarnationDisk)
}

// findHidingQuorum returns nodes that lack lsn, and whose present answers would confirm a snapshot that has view.
func (m *listModel) findHidingQuorum(lsn DurableLSN, view Members) map[domain.NodeID]answer {
	var candidates []domain.NodeID
	replies := map[domain.NodeID]*reply{}
	for _, id := range slices.Concat(view.Coordinators, view.listPredecessors()) {
		if n := m.nodes[id]; n.isRunning() && !n.isRolledBack {
			response := n.service.buildReply(lsn.Disk)
			isNewer := response.Coordinators.CatalogVersion > view.CatalogVersion && !slices.Equal(response.Coordinators.Nodes, view.Coordinators)
			if response.getState() == stateUnknown && n.service.GetState() == StateNew && response.Coordinators.CatalogVersion < m.getCurrentView().CatalogVersion {
				response.State = StateNew // It says so once the second phase of the check has named the list.
			}
			if response.LSN.Sequence < lsn.Sequence && !isNewer {
				candidates, replies[id] = append(candidates, id), response
			}
		}
	}
	for mask := 1; len(candidates) >= view.getMajority() && mask < 1<<len(candidates); mask++ {
		e := evidence{members: view, answers: map[domain.NodeID]answer{}}
		for index, id := range candidates {
			if mask>>index&1 == 1 {
				e.answers[id] = newAnswer(replies[id], view.Coordinators)
			}
		}
		if e.evaluate() == verdictConfirmed {
			return e.answers
		}
	}
	return nil
}

// findLoss returns an error if a disk has passed a check without an attested write of an earlier incarnation,
// or if a storage node's disk could do so now, with any view or the list that follows it, and any set of answers.
func (m *listModel) findLoss() error {
	for _, waiter := range m.waiters {
		isStorageDisk := slices.ContainsFunc(m.nodes[maxModelWitnessCount+1:], func(n *testNode) bool { return n.disk.id == waiter.lsn.Disk })
		for index := 0; waiter.isAttested && isStorageDisk && index < len(m.views); index++ {
			views := []Members{m.views[index]}
			if previous := m.views[max(index-1, 0)]; !slices.Equal(previous.Coordinators, views[0].Coordinators) {
				views = append(views, previous.adoptList(coordinatorList{CatalogVersion: views[0].CatalogVersion, Nodes: views[0].Coordinators}))
			}
			for _, view := range views {
				if answers := m.findHidingQuorum(waiter.lsn, view); answers != nil {
					return fmt.Errorf("with the members %+v, the answers %+v hide the attested LSN %+v; %s", view, answers, waiter.lsn, m.describeState())
				}
			}
		}
		for _, start := range m.passedStarts {
			lsn := waiter.lsn
			if waiter.isAttested && start.IsBehind(lsn) && m.startCounts[start.Incarnation] > m.startCounts[lsn.Incarnation] {
				return fmt.Errorf("disk %d has passed its check at sequence %d, but %d was attested; %s", lsn.Disk, start.Start, lsn.Sequence, m.describeState())
			}
		}
	}
	return nil
}

func (m *listModel) describeState() string {
	var text strings.Builder
	for _, view := range m.views {
		fmt.Fprintf(&text, "\nview %d: %v, leaving %v", view.CatalogVersion, view.Coordinators, view.LeavingCoordinators)
	}
	for _, n := range m.nodes[1:] {
		fmt.Fprintf(&text, "\nnode %d: running %t, lost %t, state %d, view %d, list %v, sequences %v",
			n.id, n.isRunning(), m.isLost[n.id], n.service.GetState(), n.members.CatalogVersion, n.service.getCoordinatorList(), n.service.GetSequences())
	}
	return text.String()
}

func runListModel(t *testing.T, seed uint64, waitsForMerges bool) (counts map[string]int, loss error) {
	version := []codec.Version{codec.Version5, codec.MaxVersion, codec.MaxVersion}[seed%3]
	m := &listModel{
		testCluster: newTestCluster(t, seed, version, []int{3, 3, 5, 6}[seed%4], maxModelWitnessCount+2), waitsForMerges: waitsForMerges,
		snapshots: map[domain.NodeID][]testDisk{}, isLost: map[domain.NodeID]bool{}, isIsolated: map[domain.NodeID]bool{},
		passedStarts: map[uint64]DurableLSN{}, startCounts: map[uint64]int{}, counts: map[string]int{},
	}
	defer m.Close()
	m.views, m.DelayRate, m.MaxDelay = []Members{m.nodes[1].disk.members}, 0.05, time.Second
	m.Filter = m.filterMessage
	for _, n := range m.nodes[1:] {
		n.disk.lacksCatalogReplica = !m.isCatalogMember(n.id)
	}
	m.startNodes(m.nodes[1:]...)
	for step := 0; step < modelStepCount && loss == nil; step++ {
		m.runStep()
		loss = m.findLoss()
	}
	return m.counts, loss
}

func TestListChangesLoseNoAttestedLSN(t *testing.T) {
	totals := map[string]int{}
	t.Run("seeds", func(t *testing.T) {
		var mutex sync.Mutex
		for seed := range uint64(*listSeedCount) {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				counts, loss := runListModel(t, seed, true)
				require.NoError(t, loss)
				mutex.Lock()
				defer mutex.Unlock()
				for name, count := range counts {
					totals[name] += count
				}
			})
		}
	})
	t.Log(totals)
	require.Positive(t, totals["list changes"])
	require.Positive(t, totals["detected rollbacks"])
}

func TestListModelFindsALossIfTheControllerDoesNotWaitForMerges(t *testing.T) {
	for seed := range uint64(300) {
		if _, loss := runListModel(t, seed, false); loss != nil {
			return
		}
	}
	require.Fail(t, "the model finds no loss")
}

// Node 4 has replaced node 1. Node 2 has learned that only from its merge, and restarts with the former view.
func TestWitnessKeepsANewerListAcrossARestart(t *testing.T) {
	c := newTestCluster(t, 1, codec.MaxVersion, 3, 4)
	successor, restarted := c.nodes[4], c.nodes[2]
	expected := coordinatorList{CatalogVersion: 2, Nodes: []domain.NodeID{2, 3, 4}}
	successor.disk.state, successor.disk.members = StateNew, Members{CatalogVersion: expected.CatalogVersion, Coordinators: expected.Nodes}
	c.startNodes(c.nodes[2:]...)
	c.waitUntil("the successor has merged", func() bool { return successor.disk.state == StateVerified })
	c.startNodes(restarted)
	require.Equal(t, expected, restarted.service.buildReply(1).Coordinators)
}

// startUnfinishedAttestation lets only holders store a write of owner. The disk then returns to the state before that write,
// and passes its check with the other witnesses. The attester keeps reaching only holders, until c.Filter is cleared.
func (c *testCluster) startUnfinishedAttestation(owner, attester *testNode, holders ...domain.NodeID) *testWaiter {
	c.startNodes(c.nodes[1:]...)
	c.waitUntilPassed(c.nodes[1:]...)
	c.RunFor(3 * reportInterval)
	c.Filter = func(from, to domain.NodeID, _ wire.Message) bool {
		return from != owner.id && (from != attester.id || slices.Contains(holders, to))
	}
	snapshot, waiter := owner.disk.cloneDisk(), c.startAttestation(owner, attester)
	c.RunFor(time.Second)
	c.Filter = func(from, to domain.NodeID, _ wire.Message) bool {
		return from != attester.id && to != attester.id && (from != owner.id || !slices.Contains(holders, to))
	}
	owner.disk, owner.hasBootRecord = snapshot, false
	c.startNodes(owner)
	c.waitUntilPassed(owner)
	owner.Crash()
	return waiter
}

func TestMergeKeepsTheStartThatForbidsAnAttestation(t *testing.T) {
	c := newTestCluster(t, 1, codec.MaxVersion, 3, 5)
	waiter, wiped := c.startUnfinishedAttestation(c.nodes[4], c.nodes[5], 1), c.nodes[2]
	wiped.disk = testDisk{id: 20, state: StateWiped, values: map[string][]byte{}, members: wiped.disk.members}
	// The first reply of the merge has the former incarnation.
	c.GetExtraDelay = func(from, _ domain.NodeID, _ wire.Message) time.Duration {
		return time.Duration(from) * 10 * time.Millisecond
	}
	c.startNodes(wiped)
	c.waitUntil("the witness is verified", func() bool { return wiped.disk.state == StateVerified })
	c.startNodes(wiped)
	c.Filter = nil
	require.False(t, c.RunUntil(testTimeout, func() bool { return waiter.isAttested }))
}

func TestMinorityOfAFormerListAttestsNothing(t *testing.T) {
	c := newTestCluster(t, 1, codec.MaxVersion, 5, 7)
	waiter := c.startUnfinishedAttestation(c.nodes[6], c.nodes[7], 1, 2)
	for index, coordinators := range [][]domain.NodeID{{1, 2, 3, 4}, {1, 2, 3}} {
		for _, n := range c.nodes[1:] {
			n.Run(func() { n.members = Members{CatalogVersion: uint64(index + 2), Coordinators: coordinators} })
		}
		c.waitUntil("the witnesses have merged", func() bool {
			return !slices.ContainsFunc(c.nodes[1:], func(n *testNode) bool { return n.isRunning() && n.service.NeedsMerge() })
		})
	}
	c.Filter = nil
	require.False(t, c.RunUntil(testTimeout, func() bool { return waiter.isAttested }))
}
