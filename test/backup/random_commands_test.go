package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/rovana-cloud/kshard/internal/gateway/ingest"
	"github.com/rovana-cloud/kshard/internal/tools/archive"
	"github.com/rovana-cloud/kshard/internal/tools/objectstore/s3test"
	"github.com/rovana-cloud/kshard/test/harness"
)

// TestInterruptedCommandsLoseNoWrite ends or pauses the backup, the follower and the promotion at random points. After exit
// status 0, it compares the restored or promoted state with a watch of the source and with the acknowledged writes. After any other,
// a repetition must succeed. KSHARD_TEST_BACKUP_SEEDS=FIRST-LAST selects other seeds, each of which fixes the steps but not their timing.
func TestInterruptedCommandsLoseNoWrite(t *testing.T) {
	t.Parallel()
	var firstSeed, lastSeed uint64
	_, err := fmt.Sscanf(cmp.Or(os.Getenv("KSHARD_TEST_BACKUP_SEEDS"), "1-3"), "%d-%d", &firstSeed, &lastSeed)
	require.NoError(t, err, "KSHARD_TEST_BACKUP_SEEDS must have the form FIRST-LAST")
	for seed := firstSeed; seed <= lastSeed; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := startCommandScenario(t, seed)
			steps := []func(){s.killBackup, s.stopAndRestartBackup, s.replacePausedBackup, s.createGap, s.rotateKey, s.moveKeys, s.interruptFollower, s.interruptEarlyPromotion}
			for range 2 + s.random.IntN(4) {
				steps[s.random.IntN(len(steps))]()
				s.restartFollower()
				time.Sleep(s.drawDuration(time.Second))
			}
			[]func(){s.loseBackup, s.switchOver, s.loseLocation}[seed%3]()
		})
	}
}

// commandScenario belongs to the goroutine of its test.
type commandScenario struct {
	t               *testing.T
	random          *rand.Rand
	source, standby testCluster
	recorded        *history
	url, keyFlag    string
	retentionFlags  []string
	backup          *harness.Process
	follower        *proxiedCommand
	// The paused followers resume at any time, and the paused promotions once the last one has succeeded.
	pausedFollowers, pausedPromotions []*proxiedCommand
	stopLoad                          func()
	// acknowledgedRevision is that of the last acknowledged put.
	acknowledgedRevision atomic.Int64
	// deletedPrefixes each have one range delete.
	deletedPrefixes []string
}

func startSingleNode(t *testing.T, shardCount int) testCluster {
	port := harness.ReservePorts(t, 3)
	c := harness.StartCluster(t, harness.ClusterOptions{ClusterFile: fmt.Sprintf(
		"name: backup\nshards: %d\nreplicas: 1\nsettings: {min_retention: 0s}\nnodes:\n- {id: 1, roles: [coordinator, storage, gateway], peer_address: %q, client_address: %q, metrics_address: %q}\n",
		shardCount, harness.FormatLoopbackAddress(port), harness.FormatLoopbackAddress(port+1), harness.FormatLoopbackAddress(port+2))})
	return testCluster{c, harness.NewClient(t, c.Endpoints)}
}

func startCommandScenario(t *testing.T, seed uint64) *commandScenario {
	server := s3test.StartServer(t)
	s := &commandScenario{t: t, random: rand.New(rand.NewPCG(seed, 0)), source: startSingleNode(t, 3), standby: startSingleNode(t, 2), url: server.GetURL("production"), keyFlag: createKeyFlag(t)}
	if s.drawChance(2) {
		s.retentionFlags = []string{"--retention=2s", "--base-interval=3s"}
	}
	s.recorded = recordHistory(t, s.source)
	s.startLoad(rand.New(rand.NewPCG(seed, 1)))
	server.SetInterceptor(newFaultyInterceptor(rand.New(rand.NewPCG(seed, 2))))
	s.startBackup()
	waitForOutput(t, s.backup, "saved a base")
	s.restartFollower()
	s.waitForFollower()
	return s
}

// newFaultyInterceptor refuses, delays or loses the responses of about one request in ten.
func newFaultyInterceptor(random *rand.Rand) s3test.Interceptor {
	var mutex sync.Mutex
	return func(response http.ResponseWriter, request *http.Request, serve http.HandlerFunc) {
		mutex.Lock()
		choice, fraction := random.IntN(30), random.Float64()
		mutex.Unlock()
		switch choice {
		case 0:
			s3test.WriteError(response, http.StatusServiceUnavailable, "SlowDown")
		case 1:
			s3test.LoseResponse(response, request, serve, fraction)
		case 2:
			time.Sleep(time.Duration(fraction * float64(time.Second/2)))
			fallthrough
		default:
			serve(response, request)
		}
	}
}

func (s *commandScenario) drawChance(denominator int) bool { return s.random.IntN(denominator) == 0 }

func (s *commandScenario) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(limit)))
}

func (s *commandScenario) startLoad(random *rand.Rand) {
	var isStopped atomic.Bool
	var writer sync.WaitGroup
	writer.Go(func() {
		for ; !isStopped.Load(); time.Sleep(10 * time.Millisecond) {
			key := fmt.Sprintf("%sns-%d/object-%d", loadPrefixes[random.IntN(len(loadPrefixes))], random.IntN(10), random.IntN(10))
			if random.IntN(5) == 0 {
				_, _ = s.source.client.Delete(s.t.Context(), key)
			} else {
				_ = s.putValue(s.t.Context(), key, fmt.Sprint(random.Int()))
			}
		}
	})
	s.stopLoad = func() {
		isStopped.Store(true)
		writer.Wait()
	}
	s.t.Cleanup(s.stopLoad)
}

// putValue is safe for concurrent use.
func (s *commandScenario) putValue(ctx context.Context, key, value string) error {
	response, err := s.source.client.Put(ctx, key, value)
	if err == nil {
		s.recorded.mutex.Lock()
		defer s.recorded.mutex.Unlock()
		s.recorded.acknowledgements = append(s.recorded.acknowledgements, acknowledgement{key, response.Header.Revision, time.Now()})
		s.acknowledgedRevision.Store(max(s.acknowledgedRevision.Load(), response.Header.Revision))
	}
	return err
}

// startRangeDelete returns once a put that follows the first deletions has been acknowledged.
func (s *commandScenario) startRangeDelete() (wait func()) {
	const keyCount = 10_000
	prefix := fmt.Sprintf("/registry/bulk%d/", len(s.deletedPrefixes))
	s.t.Logf("range delete of %s", prefix)
	s.deletedPrefixes = append(s.deletedPrefixes, prefix)
	group, ctx := errgroup.WithContext(harness.NewContext(s.t))
	group.SetLimit(256)
	for index := range keyCount {
		group.Go(func() error { return s.putValue(ctx, fmt.Sprintf("%sns/object-%d", prefix, index), "") })
	}
	require.NoError(s.t, group.Wait())
	var deletion errgroup.Group
	var isDone atomic.Bool
	startRevision := s.acknowledgedRevision.Load()
	deletion.Go(func() error {
		defer isDone.Store(true)
		_, err := s.source.client.Delete(harness.NewContext(s.t), prefix, clientv3.WithPrefix())
		return err
	})
	for s.acknowledgedRevision.Load() < startRevision+keyCount/2 && !isDone.Load() {
		require.NoError(s.t, s.putValue(harness.NewContext(s.t), secretKey, "beside the range delete"))
	}
	return func() { require.NoError(s.t, deletion.Wait()) }
}

// checkState compares actual with the source at revision, which must be at least minRevision.
func (s *commandScenario) checkState(actual map[string]version, revision, minRevision int64) {
	s.t.Helper()
	require.GreaterOrEqual(s.t, revision, minRevision, "acknowledged writes are missing")
	s.recorded.waitForEvents(s.t, s.source)
	require.Empty(s.t, listDifferences(s.recorded.getState(s.t, revision), actual), "revision %d", revision)
	s.recorded.mutex.Lock()
	defer s.recorded.mutex.Unlock()
	for _, prefix := range s.deletedPrefixes {
		var hasEarlier, hasLater bool
		for _, change := range s.recorded.changes {
			if change.Version == 0 && strings.HasPrefix(change.key, prefix) {
				hasEarlier, hasLater = hasEarlier || change.ModRevision <= revision, hasLater || change.ModRevision > revision
			}
		}
		require.False(s.t, hasEarlier && hasLater, "revision %d is inside the range delete of %s", revision, prefix)
	}
}

// checkRestore returns the revision of the state that a restore gives.
func (s *commandScenario) checkRestore(minRevision int64) int64 {
	s.t.Helper()
	state, _, revision := assembleState(s.t, openArchive(s.t, s.url, s.keyFlag), archive.Target{})
	s.checkState(state, revision, minRevision)
	return revision
}

// startBackup returns once the command owns the location.
func (s *commandScenario) startBackup() {
	s.backup = s.source.startSubcommand(s.t, append([]string{"backup", s.url, "--continuous", s.keyFlag}, s.retentionFlags...)...)
	s.backup.WaitUntil(s.t, "the backup has started", func() error {
		if output := s.backup.ReadLog(s.t); !strings.Contains(output, "continuing backup") && !strings.Contains(output, "saved a base") {
			return fmt.Errorf("output: %s", output)
		}
		return nil
	})
}

func (s *commandScenario) killBackup() {
	s.t.Log("kill the backup")
	if s.drawChance(2) {
		defer s.startRangeDelete()()
	}
	s.backup.Kill()
	s.startBackup()
}

// stopBackup returns the revision that a restore gives after exit status 0.
func (s *commandScenario) stopBackup(hasRangeDelete bool) int64 {
	s.t.Log("stop the backup")
	if hasRangeDelete {
		defer s.startRangeDelete()()
	}
	minRevision := s.acknowledgedRevision.Load()
	s.backup.SendSignal(s.t, syscall.SIGTERM)
	if s.drawChance(5) {
		time.Sleep(s.drawDuration(20 * time.Millisecond))
		s.backup.Kill()
		if s.backup.WaitForExit(s.t) != 0 {
			s.startBackup()
			s.backup.SendSignal(s.t, syscall.SIGTERM)
		}
	}
	require.Zero(s.t, s.backup.WaitForExit(s.t), s.backup.ReadLog(s.t))
	return s.checkRestore(minRevision)
}

func (s *commandScenario) stopAndRestartBackup() {
	s.stopBackup(s.drawChance(2))
	s.startBackup()
}

func (s *commandScenario) replacePausedBackup() {
	s.t.Log("pause the backup, and start another")
	paused := s.backup
	paused.PauseThreads(s.t)
	s.startBackup()
	time.Sleep(s.drawDuration(7 * time.Second))
	paused.SendSignal(s.t, syscall.SIGCONT)
	harness.WaitUntil(s.t, "one backup exits", func() error {
		if !paused.HasExited() && !s.backup.HasExited() {
			return errors.New("both run")
		}
		return nil
	})
	if s.backup.HasExited() {
		s.backup = paused
	}
}

// createGap compacts the history that the backup needs. The next command may be stopped before its base.
func (s *commandScenario) createGap() {
	s.t.Log("create a gap")
	s.backup.Kill()
	for _, match := range regexp.MustCompile(`continuous backup (\w+) to`).FindAllStringSubmatch(s.source.RequireSubcommand(s.t, "status"), -1) {
		s.source.RequireSubcommand(s.t, "cancel", "--backup", match[1])
	}
	s.recorded.waitForEvents(s.t, s.source)
	_, err := s.source.client.Compact(harness.NewContext(s.t), s.recorded.waitForEvents(s.t, s.source))
	require.NoError(s.t, err)
	s.startBackup()
	s.stopBackup(false)
	s.startBackup()
}

func (s *commandScenario) rotateKey() {
	s.t.Log("rotate the key")
	_, path, _ := strings.Cut(s.keyFlag, "=")
	_, addedPath, _ := strings.Cut(createKeyFlag(s.t), "=")
	prependKeyFile(s.t, path, addedPath)
}

func (s *commandScenario) moveKeys() {
	s.t.Log("move keys")
	s.source.MovePrefix(s.t, loadPrefixes[s.random.IntN(len(loadPrefixes))], 1+s.random.Uint64N(3))
}

// restartFollower does what a service manager would.
func (s *commandScenario) restartFollower() {
	if s.follower == nil || s.follower.HasExited() {
		s.follower = s.standby.startProxiedCommand(s.t, nil, "restore", s.url, "--follow", s.keyFlag)
	}
}

var standbyPattern = regexp.MustCompile(`standby: at revision (\d+)`)

// waitForFollower returns the standby's revision once that has the acknowledged writes, or once a promotion has ended the follower.
func (s *commandScenario) waitForFollower() (revision int64) {
	s.t.Helper()
	minRevision := s.acknowledgedRevision.Load()
	harness.WaitUntil(s.t, "the standby is current", func() error {
		hasExited := s.follower.HasExited()
		isPromoting := hasExited && strings.Contains(s.follower.ReadLog(s.t), "a promotion has begun")
		if match := standbyPattern.FindStringSubmatch(s.standby.RequireSubcommand(s.t, "status")); match != nil {
			if revision, _ = strconv.ParseInt(match[1], 10, 64); revision >= minRevision || isPromoting {
				return nil
			}
		}
		if hasExited {
			s.restartFollower()
		}
		return fmt.Errorf("it has revision %d instead of %d: %s", revision, minRevision, s.follower.ReadLog(s.t))
	})
	return revision
}

// drawInterruption selects a call of one of operations, after up to maxSkipCount others.
func (s *commandScenario) drawInterruption(maxSkipCount int, operations ...ingest.Operation) *interruption {
	skipCount := s.random.IntN(maxSkipCount + 1)
	planned := &interruption{isAfterCall: s.drawChance(2), isPause: s.drawChance(2), isSelected: func(request *ingest.Request) bool {
		if slices.Contains(operations, request.Operation) {
			skipCount--
		}
		return skipCount < 0
	}}
	s.t.Logf("interrupt at one of %v after %d others; after the call: %t, pause: %t", operations, skipCount, planned.isAfterCall, planned.isPause)
	return planned
}

func (s *commandScenario) waitForFollowerInterruption() {
	if s.follower.waitForInterruption(s.t); !s.follower.HasExited() {
		s.pausedFollowers = append(s.pausedFollowers, s.follower)
	}
	s.follower = nil
}

func (s *commandScenario) interruptFollower() {
	if s.drawChance(2) {
		resumeCommands(s.pausedFollowers)
	}
	s.follower.planInterruption(s.drawInterruption(4, ingest.Store, ingest.AdvanceStandby, ingest.DiscardHistory, ingest.Begin))
	s.waitForFollowerInterruption()
}

func resumeCommands(commands []*proxiedCommand) {
	for _, command := range commands {
		command.resume()
	}
}

func (s *commandScenario) startPromotion(planned *interruption, hasLocation bool) *proxiedCommand {
	arguments := []string{"restore", "--promote"}
	if hasLocation {
		arguments = append(arguments, s.url, s.keyFlag)
	}
	return s.standby.startProxiedCommand(s.t, planned, arguments...)
}

func (s *commandScenario) interruptPromotion(planned *interruption, hasLocation bool) {
	promotion := s.startPromotion(planned, hasLocation)
	if promotion.waitForInterruption(s.t); !promotion.HasExited() {
		s.pausedPromotions = append(s.pausedPromotions, promotion)
	}
}

// interruptEarlyPromotion lets a promotion take all steps but its last one, while the source still takes writes.
func (s *commandScenario) interruptEarlyPromotion() {
	planned, hasLocation := s.drawInterruption(0, ingest.Finish), s.drawChance(4)
	s.t.Logf("promote early, before the call; with the location: %t", hasLocation)
	planned.isAfterCall = false
	s.interruptPromotion(planned, hasLocation)
}

// promoteStandby interrupts some promotions, and then requires success.
func (s *commandScenario) promoteStandby(hasLocation bool, minRevision int64) {
	operations := []ingest.Operation{ingest.AdvanceStandby, ingest.Store, ingest.Begin, ingest.Fence, ingest.Finish}
	for range s.random.IntN(3) {
		s.interruptPromotion(s.drawInterruption(2, s.drawSubset(operations)...), hasLocation)
	}
	// The late calls of followers arrive while the promotion works.
	resumeOperation := operations[s.random.IntN(len(operations))]
	observer := &interruption{isSelected: func(request *ingest.Request) bool {
		if request.Operation == resumeOperation || request.Operation == ingest.Finish {
			resumeCommands(s.pausedFollowers)
			time.Sleep(100 * time.Millisecond)
		}
		return false
	}}
	promotion := s.startPromotion(observer, hasLocation)
	for startTime := time.Now(); hasLocation && !promotion.HasExited() && time.Since(startTime) < harness.Timeout; time.Sleep(time.Second) {
		s.restartFollower()
	}
	require.Zero(s.t, promotion.WaitForExit(s.t), promotion.ReadLog(s.t))
	resumeCommands(s.pausedPromotions)
	resumeCommands(s.pausedFollowers)
	for _, command := range slices.Concat(s.pausedFollowers, s.pausedPromotions) {
		command.WaitForExit(s.t)
	}

	output, actual := promotion.ReadLog(s.t), s.standby.readState(s.t, 0)
	revision, lastRevision := parseRevision(s.t, output), s.recorded.waitForEvents(s.t, s.source)
	if !hasLocation { // A revert gives new revisions.
		for key, expected := range s.recorded.getState(s.t, revision) {
			if reverted := actual[key]; reverted.ModRevision > lastRevision {
				reverted.ModRevision = expected.ModRevision
				actual[key] = reverted
			}
		}
	}
	s.t.Log(output)
	s.checkState(actual, revision, minRevision)
	require.Greater(s.t, s.standby.putValue(s.t, "new", ""), lastRevision)
}

func (s *commandScenario) drawSubset(operations []ingest.Operation) []ingest.Operation {
	return slices.DeleteFunc(slices.Clone(operations), func(operation ingest.Operation) bool { return operation != ingest.Finish && s.drawChance(2) })
}

func (s *commandScenario) switchOver() {
	s.t.Log("switch over")
	s.stopLoad()
	s.promoteStandby(true, s.stopBackup(!s.drawChance(3)))
}

func (s *commandScenario) loseBackup() {
	s.t.Log("lose the backup command")
	if s.drawChance(2) {
		defer s.startRangeDelete()()
		time.Sleep(s.drawDuration(time.Second))
	}
	s.backup.Kill()
	s.promoteStandby(true, s.checkRestore(0))
}

// loseLocation waits for the end of any load, during which a standby needs its location.
func (s *commandScenario) loseLocation() {
	s.t.Log("lose the location and the follower")
	minRevision := s.waitForFollower()
	planned := s.drawInterruption(1, ingest.Store)
	if s.drawChance(3) { // The differences to a later base are stored.
		isStore, isSkipping := planned.isSelected, false
		planned.isSelected = func(request *ingest.Request) bool {
			isSkipping = isSkipping || (request.Standby != nil && request.Standby.IsSkipping)
			return isSkipping && (isStore(request) || request.Operation == ingest.ReadStored)
		}
		s.follower.planInterruption(planned)
		s.createGap()
	} else {
		s.follower.planInterruption(planned)
	}
	s.waitForFollowerInterruption()
	s.backup.Kill()
	s.promoteStandby(false, minRevision)
}
