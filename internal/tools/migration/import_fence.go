package migration

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/rovana-cloud/kshard/internal/gateway/ingest"
	"github.com/rovana-cloud/kshard/internal/tools/clusterclient"
	"github.com/rovana-cloud/kshard/internal/tools/etcdclient"
	"github.com/rovana-cloud/kshard/internal/tools/restore"
)

// An import fences its source with etcd's CORRUPT alarm, under which every member refuses puts, deletes and lease
// expiries, and still serves reads and watches. The alarm passes through etcd's log, so each acknowledged write
// precedes it, and a later read returns etcd's final revision.
//
// Invariants:
//   - ingest.Finish is sent only while the fence is active, and only after the target has etcd's final revision.
//   - A command removes the fence of an ingest only if that ingest's Finish can no longer apply: it was never sent,
//     or a later ingest.Begin has succeeded.
//   - Each ingest has its own alarm, so a delayed removal cannot affect a later import.

// fenceState is the progress of one import.
type fenceState int

const (
	fenceAbsent fenceState = iota
	// fenceRequested means that the activation may or may not have applied.
	fenceRequested
	fenceActive
	// fencePermanent means that ingest.Finish may have applied.
	fencePermanent
)

const (
	// fenceMarker is the upper half of the alarm's member ID, "kshd" in ASCII. The lower half is the ingest's nonce.
	fenceMarker = 0x6b736864
	// fenceProbeKey is written by no client.
	fenceProbeKey = "\x00kshard-fence-probe"
	// fenceRemovalTimeout bounds the wait of a command that has already failed or been interrupted.
	fenceRemovalTimeout = 20 * time.Second

	// DisarmAdvice tells the operator how to remove all fences.
	DisarmAdvice = "To return the API servers to etcd, make sure that none uses kshard, and run `etcdctl alarm disarm` against etcd"
)

func getFenceID(ingestID uint64) uint64 { return fenceMarker<<32 | uint64(uint32(ingestID)) }

func isFence(alarm *pb.AlarmMember) bool {
	return alarm.Alarm == pb.AlarmType_CORRUPT && alarm.MemberID>>32 == fenceMarker
}

// changeFence activates or deactivates the fence of ingestID. If attemptCount exceeds 1, an earlier attempt may still apply.
func (e *Etcd) changeFence(ctx context.Context, ingestID uint64, action pb.AlarmRequest_AlarmAction) (attemptCount int, err error) {
	request := &pb.AlarmRequest{Action: action, MemberID: getFenceID(ingestID), Alarm: pb.AlarmType_CORRUPT}
	_, err = etcdclient.RetryCall(ctx, func(ctx context.Context) (*pb.AlarmResponse, error) {
		attemptCount++
		return pb.NewMaintenanceClient(e.client.ActiveConnection()).Alarm(ctx, request)
	})
	return attemptCount, err
}

// provokeQuotaAlarm makes etcd raise its NOSPACE alarm now if a later request could. Before 3.6, etcd enforces only the type
// of alarm that became active last, and NOSPACE allows deletes. The quota covers a branch of a transaction that does not run.
func (e *Etcd) provokeQuotaAlarm(ctx context.Context) {
	// The first size is just below etcd's default request limit. The second is for a lower limit.
	for _, valueBytes := range []int{1530 << 10, 0} {
		isNever := clientv3.Compare(clientv3.Version(fenceProbeKey), "<", 0)
		if _, err := e.commitIf(ctx, []clientv3.Cmp{isNever}, clientv3.OpPut(fenceProbeKey, strings.Repeat("x", valueBytes))); err == nil {
			return
		}
	}
}

func (e *Etcd) removeFence(ctx context.Context, ingestID uint64) error {
	if _, err := e.changeFence(ctx, ingestID, pb.AlarmRequest_DEACTIVATE); err != nil {
		return fmt.Errorf("disarm the import's alarm: %w", err)
	}
	return nil
}

func (e *Etcd) listAlarms(ctx context.Context) (*clientv3.AlarmResponse, error) {
	response, err := etcdclient.RetryCall(ctx, e.client.AlarmList)
	if err != nil {
		return nil, fmt.Errorf("list the alarms: %w", err)
	}
	return response, nil
}

// reopenForWrites removes the fence of ingestID, whose Finish can no longer apply. It fails if etcd has another import's fence.
func (e *Etcd) reopenForWrites(ctx context.Context, ingestID uint64) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), fenceRemovalTimeout)
	defer cancel()
	var response *clientv3.AlarmResponse
	err := e.removeFence(ctx, ingestID)
	if err == nil {
		response, err = e.listAlarms(ctx)
	}
	if err != nil {
		return fmt.Errorf("etcd may still refuse writes: %w\n%s", err, DisarmAdvice)
	} else if slices.ContainsFunc(response.Alarms, isFence) {
		return errEarlierFence
	}
	return nil
}

var errEarlierFence = errors.New("etcd refuses writes because of an earlier import. " + DisarmAdvice)

// AbortImport is Abort, and also makes source writable if the aborted import had fenced it.
func AbortImport(ctx context.Context, c *clusterclient.Cluster, source *Etcd) error {
	if err := restore.AbortIngest(ctx, c); err != nil {
		return fmt.Errorf("%w\netcd was not changed. %s", err, DisarmAdvice)
	}
	if err := source.reopenForWrites(ctx, c.State.IngestID); err != nil {
		return fmt.Errorf("the import is aborted, but %w", err)
	}
	return nil
}

func (i *importer) activateFence(ctx context.Context) (err error) {
	if i.fence == fenceActive {
		return nil
	}
	// This only spares etcd a short fence: releaseSource checks again.
	checkContext, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	if i.isReplaced(checkContext) {
		return ingest.ErrReplaced
	}
	i.source.provokeQuotaAlarm(ctx)
	i.fence = fenceRequested
	i.reporter.ReportMessage("making etcd read-only with its CORRUPT alarm; if this command is killed, `kshard import --abort` with the same flags reverts that")
	if i.fenceAttemptCount, err = i.source.changeFence(ctx, i.ingest.ID, pb.AlarmRequest_ACTIVATE); err != nil {
		return fmt.Errorf("activate the alarm: %w", err)
	}
	i.fence = fenceActive
	return nil
}

// isReplaced reports whether a later ingest.Begin is known to have succeeded.
func (i *importer) isReplaced(ctx context.Context) bool {
	return i.refreshTargetState(ctx) == nil && i.targetState.IngestID > i.ingest.ID
}

// verifyFence fails unless the source is still fenced at i.revision. Maintenance scripts often disarm all alarms.
func (i *importer) verifyFence(ctx context.Context) error {
	response, err := i.source.listAlarms(ctx)
	if err != nil {
		return err
	}
	refusesDeletes, err := i.source.probeFence(ctx)
	if err != nil {
		return err
	}
	current, err := i.readSourceRevision(ctx)
	switch {
	case err != nil:
		return err
	case current != i.revision:
		return fmt.Errorf("another client disarmed the alarm, and revision %d was then written to etcd; stop that client and every API server, and import into an empty cluster", current)
	case !slices.ContainsFunc(response.Alarms, func(alarm *pb.AlarmMember) bool { return alarm.MemberID == getFenceID(i.ingest.ID) }):
		return errors.New("another client disarmed the alarm, so etcd accepts writes that kshard would lack")
	case !refusesDeletes:
		return errors.New("etcd accepts deletes despite the alarm, as its releases before 3.6 do after a change of their NOSPACE alarm; restart each member to restore the fence")
	}
	return nil
}

// probeFence reports whether the CORRUPT alarm refuses the deletion of a key that does not exist.
func (e *Etcd) probeFence(ctx context.Context) (isRefused bool, err error) {
	_, err = etcdclient.RetryCall(ctx, func(ctx context.Context) (*clientv3.DeleteResponse, error) {
		return e.client.Delete(ctx, fenceProbeKey)
	})
	if errors.Is(err, rpctypes.ErrCorrupt) {
		return true, nil
	}
	return false, err
}

// releaseSource follows a failure of the import. It returns a sentence that states whether the source accepts writes.
func (i *importer) releaseSource(ctx context.Context) string {
	if i.fence == fencePermanent {
		// An abort may have preceded the activation, and so cannot have removed the fence.
		if !i.isReplaced(ctx) {
			return "etcd stays read-only, because the cluster may have opened or may still open. `kshard import --abort` with the same flags prevents that, and makes etcd writable"
		}
	}
	if i.fence == fenceAbsent {
		return "This command has not made etcd read-only"
	}
	if err := i.source.reopenForWrites(ctx, i.ingest.ID); err != nil {
		return err.Error()
	}
	if i.fence == fenceRequested || i.fenceAttemptCount > 1 {
		return "etcd accepts writes again, but a member that did not answer may still activate the alarm. In that case run `etcdctl alarm disarm`"
	}
	return "etcd accepts writes again"
}
