package catalog

import (
	"cmp"
	"encoding/json"
	"errors"
	"hash/fnv"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog/catalogstate"
)

func (m *adminRequest) isFenced() bool { return m.ID == catalogstate.GetFenceID(m.ID.Session) }

// fencedRequest is a request whose handler is running.
type fencedRequest struct {
	*adminRequest
	// fence is zero before EnterAdminScope.
	fence catalogstate.ScopeFence
}

// newProposal identifies a command that task executes.
func (c *Client) newProposal(task *eventloop.Task, name string, body []byte) catalogstate.Proposal {
	request := c.fencedRequests[task]
	if request == nil {
		return catalogstate.Proposal{ID: c.newRequestID(), Since: c.view.GetState().Version, Name: name, Body: body}
	}
	id := request.ID
	if name != catalogstate.GetCommandName(catalogstate.FinishAdminCall{}) {
		hash := fnv.New64a()
		hash.Write(append([]byte(name), body...))
		id.Number = max(hash.Sum64(), 1)
	}
	return catalogstate.Proposal{ID: id, Since: request.Version, Name: name, Body: body, Fence: request.fence}
}

// callLifetime bounds how late an interrupted command with a start version takes effect, to within expiryInterval.
const callLifetime, expiryInterval = 30 * time.Second, 5 * time.Second

// scheduleExpiry makes the current catalog version expire after callLifetime.
func (c *Client) scheduleExpiry() {
	version := c.view.GetState().Version
	c.loop.RunAfter(callLifetime, func() { c.expiredVersion = version })
}

// refuseExpiredCall supersedes a call whose client has not shown within callLifetime that it still runs. Each version
// that such a client receives is new, so a running one repeats the command with that of the refusal.
func (c *Client) refuseExpiredCall(task *eventloop.Task, request *fencedRequest) error {
	if request.StartVersion == 0 || max(request.ClientVersion, request.StartVersion) > c.expiredVersion {
		return nil
	}
	_, err := c.Execute(task, catalogstate.CreateStartVersion{})
	return cmp.Or(err, catalogstate.ErrSuperseded)
}

// runFencedCall returns the result of the first copy of request that has finished.
func (c *Client) runFencedCall(task *eventloop.Task, request *fencedRequest) (reply []byte, err error) {
	c.fencedRequests[task] = request
	defer delete(c.fencedRequests, task)
	// This command changes nothing. It keeps a late copy from changing the controller's memory.
	if _, err = c.Execute(task, catalogstate.ReserveRevisions{}); err == nil {
		err = c.refuseExpiredCall(task, request)
	}
	if err == nil {
		reply, err = c.adminHandler(task, request.Method, request.Body)
	}
	if errors.Is(err, catalogstate.ErrUnavailable) {
		return nil, err
	}
	failure := catalogstate.NewErrorOutcome(err)
	result, err := c.Execute(task, catalogstate.FinishAdminCall{Reply: reply, ErrorKind: failure.ErrorKind, ErrorMessage: []byte(failure.ErrorMessage)})
	return []byte(result.AdminReply), err
}

// ExecuteWithReply applies the last commands of the AdminHandler that task runs, whose result on success is the JSON of reply.
// For a fenced call, one log entry applies commands and stores reply, so the handler never runs
// again after they have applied. Otherwise, it executes commands in order until one fails.
func (c *Client) ExecuteWithReply(task *eventloop.Task, reply any, commands ...catalogstate.Command) (err error) {
	if c.fencedRequests[task] == nil {
		for _, command := range commands {
			if _, err = c.Execute(task, command); err != nil {
				return err
			}
		}
		return nil
	}
	finish := catalogstate.FinishAdminCall{Commands: make([]catalogstate.EncodedCommand, len(commands))}
	for index, command := range commands {
		if finish.Commands[index].Name, finish.Commands[index].Body, err = catalogstate.EncodeCommand(command); err != nil {
			return err
		}
	}
	if finish.Reply, err = json.Marshal(reply); err == nil {
		_, err = c.Execute(task, finish)
	}
	return err
}
