package ingest

import (
	"errors"
	"fmt"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog/catalogstate"
)

// readRevision omits the state unless it has changed, since a continuous backup calls it every second.
func (s Server) readRevision(task *eventloop.Task, request *Request) Reply {
	reply := Reply{Revision: s.allocateRevision(task, 0)}
	if state := s.View.GetState(); state.Version > request.CatalogVersion {
		reply.State = state
	}
	return reply
}

// readChanges reads from the first shard of the request's span.
func (s Server) readChanges(task *eventloop.Task, request *Request) (Reply, error) {
	if request.Span.IsEmpty() || request.After < 0 || request.After >= request.Revision {
		return Reply{}, fmt.Errorf("span %v or the revisions from above %d through %d are empty", request.Span, request.After, request.Revision)
	}
	state := s.View.GetState()
	if state.IsIngesting {
		return Reply{}, newUnavailableError("a restore or an import has not finished")
	} else if state.IsReplacedRevision(request.Span, request.After) {
		return Reply{HasGap: true}, nil
	}
	changes, span := s.Shards.ReadChanges(task, wire.ChangesRequest{
		Span: request.Span, After: request.After, Through: request.Revision, Closed: request.Revision,
		CompactRevision: state.CompactRevision, MaxBytes: request.MaxBytes, IsUrgent: true, IsForBackup: true,
	})
	// The view has every recovery whose new shard may have answered.
	switch state = s.View.GetState(); {
	case changes.Status == wire.StatusCompacted || state.IsReplacedRevision(span, request.After):
		return Reply{HasGap: true}, nil
	case changes.Status != wire.StatusOK || changes.Through <= request.After:
		return Reply{}, newUnavailableError("the owner of key %q answered %q", span.Start, changes.Status)
	}
	reply := newPage(make([]domain.KeyValue, len(changes.Events)), false, span, request.Span)
	for index := range changes.Events {
		reply.KeyValues[index] = changes.Events[index].Current
	}
	wire.ConvertDeadlines(reply.KeyValues, changes.Elapsed)
	reply.Revision, reply.Hidden = changes.Through, changes.Hidden
	return reply, nil
}

func (s Server) reportBackup(task *eventloop.Task, request *Request) error {
	if request.Backup == nil {
		return errors.New("the request has no report")
	}
	command := catalogstate.ReportContinuousBackup{Backup: *request.Backup}
	command.Backup.ReportUnixTime = task.Loop.GetWallTime().Unix()
	_, err := s.Catalog.Execute(task, command)
	return err
}

func (s Server) advanceStandby(task *eventloop.Task, request *Request) (reply Reply, err error) {
	if request.Standby == nil {
		return reply, errors.New("the request has no standby")
	}
	if _, err = s.Catalog.Execute(task, catalogstate.AdvanceStandby{Standby: *request.Standby}); err != nil {
		return reply, err
	}
	if reply.Standby = s.View.GetState().GetStandby(); reply.Standby == nil || reply.Standby.IngestID != request.Standby.IngestID {
		return Reply{}, ErrReplaced
	}
	return reply, nil
}
