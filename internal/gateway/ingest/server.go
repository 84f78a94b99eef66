package ingest

import (
	"errors"
	"fmt"
	"math"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog/catalogstate"
	"github.com/rovana-cloud/kshard/internal/gateway"
	"github.com/rovana-cloud/kshard/internal/net/shardclient"
	"github.com/rovana-cloud/kshard/internal/sequencer"
)

// pageBytes is the stored size at which a page of a snapshot ends.
const pageBytes = 2 << 20

// Server executes calls with the components of a gateway node. It belongs to the event loop.
type Server struct {
	View      *cluster.View
	Catalog   *catalog.Client
	Sequencer *sequencer.Client
	Shards    *shardclient.Client
	Gateway   *gateway.Gateway
}

// HandleCall executes an encoded Request and returns the encoded Reply. An error is a gRPC status,
// with the code Unavailable if the same call may succeed later, and Aborted if it may at a later revision.
// logOperation runs before the operation. isReader restricts the caller to the operations of a backup.
func (s Server) HandleCall(task *eventloop.Task, message []byte, isReader bool, logOperation func(name string)) ([]byte, error) {
	var request Request
	if err := codec.Decode(message, &request); err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	if isReader && !request.Operation.isAllowedForReaders() {
		return nil, status.Errorf(codes.PermissionDenied, "kshard: operation %s requires an admin client certificate", request.Operation)
	}
	logOperation(request.Operation.String())
	reply, err := s.Execute(task, &request)
	if errors.Is(err, gateway.ErrUnavailable) || errors.Is(err, catalogstate.ErrUnavailable) {
		return nil, status.Error(codes.Unavailable, err.Error())
	} else if errors.Is(err, gateway.ErrHiddenRevision) {
		return nil, status.Error(codes.Aborted, err.Error())
	} else if err != nil {
		return nil, status.Error(codes.FailedPrecondition, err.Error())
	}
	var encoded []byte
	task.RunInBackground(func() {
		encoded, err = codec.AppendInVersion(NewBuffer(reply.KeyValues), request.getFormatVersion(), &reply)
	})
	return encoded, err
}

// Execute runs one operation.
func (s Server) Execute(task *eventloop.Task, request *Request) (reply Reply, err error) {
	if len(s.View.GetState().Routing) == 0 {
		return reply, newUnavailableError("the cluster has no shard yet")
	}
	if clusterID := s.View.GetState().ClusterID; request.Operation.hasClusterID() && request.ID != 0 && request.ID != clusterID {
		return reply, fmt.Errorf("the command started on cluster %x, but this gateway belongs to cluster %x; --endpoints must name one cluster", request.ID, clusterID)
	}
	if version := request.getFormatVersion(); version > codec.MinActiveVersion && !task.Loop.IsVersionActive(version) {
		return reply, fmt.Errorf("operation %s needs format version %d; run `kshard finish-upgrade`", request.Operation, version)
	}
	switch request.Operation {
	case ReadRevision:
		reply = s.readRevision(task, request)
	case FindSplit:
		return s.findSplit(task, request)
	case ReadChanges:
		return s.readChanges(task, request)
	case ReportBackup:
		err = s.reportBackup(task, request)
	case AdvanceStandby:
		return s.advanceStandby(task, request)
	case Describe:
		reply.Revision = s.allocateRevision(task, 0)
		reply.State, err = s.fetchState(task)
	case ReadPage:
		return s.readPage(task, request)
	case FindReadable:
		reply.Revision, err = s.findReadableRevision(task, request)
	case CheckLeader:
		if err = s.Shards.CheckLeader(task, request.Shard); err != nil {
			err = newUnavailableError("%v", err)
		}
	case ReadClock:
		reply.Revision = domain.Revision(task.Loop.GetWallTime().UnixMicro())
	case CheckEmpty:
		err = s.checkUnused(task)
	case MoveSpan:
		err = s.moveSpan(task, request.Span, request.Shard)
	case Begin:
		err = s.beginIngest(task, request)
	case Store:
		err = s.storeVersions(task, request)
	case SetDeadlines:
		err = s.setDeadlines(task, request)
	case DiscardHistory:
		err = s.discardHistory(task, request)
	case Advance:
		reply.Revision, err = s.advanceSequencer(task, request.Revision)
	case Fence:
		reply.Revision, err = s.fenceVersions(task, request)
	case ReadStored:
		return s.readStored(task, request, request.Revision)
	case ReadStoredHistory:
		return s.readStored(task, request, request.After)
	case Finish:
		if err = s.finishIngest(task, request); err == nil {
			err = s.waitForSeals(task)
		}
	case Fill:
		err = s.fillKeys(task, request)
	case FinishFill:
		err = s.finishFill(task, request.Shard)
	case SealFill:
		err = s.sealFill(task, request.Shard)
	case ReadFilled:
		return s.scanShard(task, wire.ScanRequest{Span: request.Span, Revision: s.allocateRevision(task, 0)})
	default:
		err = fmt.Errorf("unknown operation %d: use the kshard binary that the cluster runs", request.Operation)
	}
	return reply, err
}

func newUnavailableError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", gateway.ErrUnavailable, fmt.Sprintf(format, arguments...))
}

// fetchState returns the catalog as of now, by executing a command that changes nothing.
func (s Server) fetchState(task *eventloop.Task) (*cluster.State, error) {
	_, err := s.Catalog.Execute(task, catalogstate.ReserveRevisions{})
	return s.View.GetState(), err
}

// allocateRevision consumes count revisions and returns the last one, or the current one.
func (s Server) allocateRevision(task *eventloop.Task, count int) domain.Revision {
	return eventloop.Await(task, func(resolve func(sequencer.Range)) { s.Sequencer.Allocate(count, resolve) }).Last
}

func (s Server) findReadableRevision(task *eventloop.Task, request *Request) (domain.Revision, error) {
	for revision := request.Revision; ; {
		var hidden gateway.HiddenRevisionError
		switch _, err := s.Gateway.CountKeys(task, gateway.ListRequest{Span: request.Span, Revision: revision, NeedsWholeDeletions: true}); {
		case errors.As(err, &hidden):
			revision = hidden.PreviousRevision
		case errors.Is(err, gateway.ErrCompacted) && revision < request.Revision:
			return revision, nil // The client omits the keys of a later recovery, or reports the compaction.
		default:
			return revision, err
		}
	}
}

// findSplit ignores a refusal of the shard, since any split is correct, and readPage explains the refusal.
func (s Server) findSplit(task *eventloop.Task, request *Request) (Reply, error) {
	if request.Span.IsEmpty() || request.Revision <= 0 || request.KeyCount <= 0 {
		return Reply{}, fmt.Errorf("span %v is empty, or revision %d or key count %d is not positive", request.Span, request.Revision, request.KeyCount)
	}
	reply, span := s.Shards.Scan(task, wire.ScanRequest{Span: request.Span, Revision: request.Revision, SkipCount: request.KeyCount, Limit: 1, KeysOnly: true, IsPinned: true})
	if len(reply.KeyValues) > 0 {
		return Reply{NextKey: reply.KeyValues[0].Key}, nil
	}
	return newPage(nil, false, span, request.Span), nil
}

// readPage reads from one shard through the gateway's scan admission.
func (s Server) readPage(task *eventloop.Task, request *Request) (Reply, error) {
	state := s.View.GetState()
	parts := state.Routing.Partition(request.Span)
	if len(parts) == 0 || request.Revision <= 0 {
		return Reply{}, fmt.Errorf("span %v is empty or revision %d is not positive", request.Span, request.Revision)
	}
	var page []domain.KeyValue
	var list *gateway.List
	span, byteCount, hasMore := parts[0].Span, 0, false
	defer func() { list.Close() }()
	err := eventloop.Await(task, func(resolve func(error)) {
		list = s.Gateway.StartList(gateway.ListRequest{Span: span, Revision: request.Revision, NeedsWholeDeletions: true, IsStream: true, IsSequential: true}, func(chunk *gateway.Chunk, err error) {
			if err != nil {
				resolve(err)
				return
			}
			page, hasMore = append(page, chunk.KeyValues...), !chunk.IsLast
			for index := range chunk.KeyValues {
				byteCount += len(chunk.KeyValues[index].Key) + len(chunk.KeyValues[index].Value)
			}
			if list.Acknowledge(); chunk.IsLast || byteCount >= pageBytes {
				list.Close()
				resolve(nil)
			}
		})
	})
	if errors.Is(err, gateway.ErrHiddenRevision) {
		err = fmt.Errorf("read revision %d: %w; select another revision", request.Revision, err)
	} else if errors.Is(err, gateway.ErrCompacted) {
		err = fmt.Errorf("revision %d was compacted before the backup had read it; repeat the backup, and raise min_retention if this recurs", request.Revision)
	}
	if !request.AcceptsNegativeTTLs {
		domain.ShiftDeadlines(page, 0)
	}
	return newPage(page, hasMore, span, request.Span), err
}

func (s Server) readStored(task *eventloop.Task, request *Request, revision domain.Revision) (Reply, error) {
	reply, err := s.scanShard(task, wire.ScanRequest{Span: request.Span, Revision: revision, Closed: request.Revision, KeysOnly: request.IsKeysOnly})
	if err != nil {
		return reply, err
	}
	return reply, s.checkCurrentIngest(task, request.ID)
}

// scanShard bypasses the gateway, which refuses lists during an ingest or a fill.
func (s Server) scanShard(task *eventloop.Task, request wire.ScanRequest) (Reply, error) {
	request.Limit = math.MaxInt32
	reply, span := s.Shards.Scan(task, request)
	if reply.Status == wire.StatusCompacted && request.Revision < request.Closed {
		return Reply{}, fmt.Errorf("the owner of key %q has compacted revision %d", span.Start, request.Revision)
	} else if reply.Status != wire.StatusOK {
		return Reply{}, newUnavailableError("the owner of key %q answered %q", span.Start, reply.Status)
	}
	reply.ConvertDeadlines()
	domain.ShiftDeadlines(reply.KeyValues, 0)
	return newPage(reply.KeyValues, reply.HasMore, span, request.Span), nil
}

// newPage returns the reply for keys that were read from scanned, the first part of requested.
func newPage(keyValues []domain.KeyValue, hasMore bool, scanned, requested keyspace.Span) Reply {
	reply := Reply{KeyValues: keyValues}
	if hasMore && len(keyValues) > 0 {
		reply.NextKey = keyValues[len(keyValues)-1].Key + "\x00"
	} else if scanned.End != requested.End {
		reply.NextKey = scanned.End
	}
	return reply
}
