package catalog

import (
	"errors"
	"hash/fnv"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
)

// A fenced admin call keeps its ID through every retry of the operator's command. All its proposals have the
// call's token as their session, and the catalog version from before its first copy as proposal.Since.
//
// The number of a proposal is a hash of its command, so the receipts apply each command at most once.
// A last proposal with the number zero stores the reply. Its receipt is the fence: the state
// machine refuses all further commands of the call. Once that receipt is evicted, proposal.Since is too old.

func getFenceID(token uint64) domain.RequestID { return domain.RequestID{Session: token} }

func (m *adminRequest) isFenced() bool { return m.ID == getFenceID(m.ID.Session) }

// fencedRequest is a request whose handler is running.
type fencedRequest struct {
	*adminRequest
	// fence is zero before EnterAdminScope.
	fence scopeFence
}

// finishAdminCall applies Commands atomically. Its outcome is the reply of a fenced call.
type finishAdminCall struct {
	_            struct{} `since:"5"`
	Reply        []byte
	ErrorKind    uint8
	ErrorMessage []byte
	Commands     []encodedCommand `json:",omitempty"`
}

func (c finishAdminCall) apply(t *transaction) error {
	if err := t.applyEncodedCommands(c.Commands); err != nil {
		return err
	}
	t.adminReply = string(c.Reply)
	return (&outcome{ErrorKind: c.ErrorKind, ErrorMessage: string(c.ErrorMessage)}).getError()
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
	return proposal{ID: id, Since: request.Version, Name: name, Body: body, Fence: request.fence}
}

// runFencedCall returns the result of the first copy of request that has finished.
func (c *Client) runFencedCall(task *eventloop.Task, request *fencedRequest) (reply []byte, err error) {
	c.fencedRequests[task] = request
	defer delete(c.fencedRequests, task)
	// This command changes nothing. It keeps a late copy from changing the controller's memory.
	if _, err = c.Execute(task, ReserveRevisions{}); err == nil {
		reply, err = c.adminHandler(task, request.Method, request.Body)
	}
	if errors.Is(err, ErrUnavailable) {
		return nil, err
	}
	failure := newErrorOutcome(err)
	result, err := c.Execute(task, finishAdminCall{Reply: reply, ErrorKind: failure.ErrorKind, ErrorMessage: []byte(failure.ErrorMessage)})
	return []byte(result.adminReply), err
}
