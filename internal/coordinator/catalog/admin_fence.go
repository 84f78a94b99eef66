package catalog

import (
	"errors"
	"hash/fnv"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/storage/engine"
)

// A fenced admin call keeps its ID through every retry of the operator's command. All its proposals have the
// call's token as their session, and the catalog version from before its first copy as proposal.Since.
//
// The number of a proposal is a hash of its command, so the receipts apply each command at most once. From
// codec.Version5 on, a last proposal with the number zero stores the reply. Its receipt is the fence: the state
// machine refuses all further commands of the call. Once that receipt is evicted, proposal.Since is too old.
//
// An interrupted command leaves no such receipt. So each command of a call, and its reply, also create a catalog
// version, below which the state machine refuses all other calls. Only a running client can renew its call's version.

// emptyCommand changes nothing, and supersedes no call.
var emptyCommand Command = ReserveRevisions{}

func getFenceID(token uint64) domain.RequestID { return domain.RequestID{Session: token} }

func (m *adminRequest) isFenced() bool { return m.ID == getFenceID(m.ID.Session) }

// finishAdminCall changes no state. Its outcome is the reply of a fenced call.
type finishAdminCall struct {
	_            struct{} `since:"5"`
	Reply        []byte
	ErrorKind    uint8
	ErrorMessage []byte
}

func (c finishAdminCall) apply(t *transaction) error {
	t.adminReply = string(c.Reply)
	return (&outcome{ErrorKind: c.ErrorKind, ErrorMessage: string(c.ErrorMessage)}).getError()
}

func (s *store) isSuperseded(request *proposal) bool {
	return request.IsAdminCall && request.ID.Session != s.lastAdminCall.ID.Session && request.Since < s.lastAdminCall.Outcome.Version
}

func (s *store) supersedeEarlierCalls(batch *engine.Batch, index uint64, entry *appliedEntry) {
	if len(entry.records) == 0 {
		s.advanceVersion(entry)
		entry.outcome.Version = s.state.Version
	}
	s.lastAdminCall = receipt{Index: index, ID: entry.id, Outcome: outcome{Version: s.state.Version}}
	batch.Set([]byte{prefixLastAdminCall}, encodeVersioned(&s.lastAdminCall))
}

// newProposal identifies a command that task executes.
func (c *Client) newProposal(task *eventloop.Task, name string, body []byte) proposal {
	request := c.fencedRequests[task]
	if request == nil {
		return proposal{ID: c.newRequestID(), Since: c.view.GetState().Version, Name: name, Body: body}
	}
	id := request.ID
	if name != getCommandName(finishAdminCall{}) {
		hash := fnv.New64a()
		hash.Write(append([]byte(name), body...))
		id.Number = max(hash.Sum64(), 1)
	}
	return proposal{ID: id, Since: request.Version, Name: name, Body: body, IsAdminCall: c.view.GetState().GetFormatVersion() >= codec.Version5}
}

// needsRetry reports whether err leaves a fenced call unfinished.
func needsRetry(err error) bool {
	return errors.Is(err, ErrUnavailable) || errors.Is(err, ErrSuperseded)
}

// runFencedCall returns the result of the first copy of request that has finished.
func (c *Client) runFencedCall(task *eventloop.Task, request *adminRequest) (reply []byte, err error) {
	c.fencedRequests[task] = request
	defer delete(c.fencedRequests, task)
	if c.view.GetState().GetFormatVersion() < codec.Version5 {
		return c.adminHandler(task, request.Method, request.Body)
	}
	// This keeps a late copy from changing the controller's memory.
	if _, err = c.Execute(task, emptyCommand); err == nil {
		reply, err = c.adminHandler(task, request.Method, request.Body)
	}
	if needsRetry(err) {
		return nil, err
	}
	failure := newErrorOutcome(err)
	result, err := c.Execute(task, finishAdminCall{Reply: reply, ErrorKind: failure.ErrorKind, ErrorMessage: []byte(failure.ErrorMessage)})
	return []byte(result.adminReply), err
}
