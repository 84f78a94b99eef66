package controller

import (
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog/catalogstate"
	"github.com/rovana-cloud/kshard/internal/coordinator/controller/balancer"
	"github.com/rovana-cloud/kshard/internal/coordinator/controller/clusterstatus"
	"github.com/rovana-cloud/kshard/internal/coordinator/controller/monitor"
)

// forwardTimeout is below the admin client's timeout for one attempt.
const forwardTimeout = 8 * time.Second

// ForwardAdminCall passes the payload of an admin call from a gateway to the controller, and
// returns the payload of the response, which also carries any error.
func ForwardAdminCall(task *eventloop.Task, client *catalog.Client, payload []byte) []byte {
	request, err := admin.DecodeRequest(payload)
	var body json.RawMessage
	if err == nil && request.Call.Token != 0 {
		body, err = client.CallFencedAdmin(task, request.Call.Token, request.Call.CatalogVersion, request.Call.StartVersion, request.Method, request.Body, forwardTimeout)
	} else if err == nil && admin.NeedsCallID(request.Method) {
		err = fmt.Errorf("the call of %q has no ID, so a late copy could revert a later command; use the kshard program that the cluster runs", request.Method)
	} else if err == nil {
		body, err = client.CallAdmin(task, request.Method, request.Body, forwardTimeout)
	}
	if errors.Is(err, catalogstate.ErrUnavailable) {
		err = admin.MarkRetryable(fmt.Errorf("the catalog is unavailable: %s", client.DescribeOutage(task)))
	} else if refusal, isSuperseded := errors.AsType[catalog.SupersededError](err); isSuperseded {
		err = admin.MarkSuperseded(err, refusal.RefusalVersion)
	}
	task.RunInBackground(func() { payload = admin.EncodeResponse(body, err) })
	return payload
}

// adminController serves the admin API. Its commands only record an end state in the catalog.
type adminController struct {
	monitor.Observer
	// planLock is that of spanController.
	planLock *eventloop.TaskLock
	status   interface {
		GetStatus(task *eventloop.Task, request admin.StatusRequest) (admin.Status, error)
	}
	replicas interface {
		describeDrainObstacle(state *cluster.State, shard cluster.Shard, replica domain.ReplicaID) string
	}
	moves interface {
		DescribeMove(move cluster.Move) admin.Move
	}
	keys interface {
		IsKnownEmpty(task *eventloop.Task, span keyspace.Span) bool
		MeasureSpan(task *eventloop.Task, span keyspace.Span, partCount int) (balancer.Profile, error)
	}
	versions clusterstatus.VersionProber
}

// adminHandler serves one method, given its JSON body.
type adminHandler func(c *adminController, task *eventloop.Task, body []byte) (any, error)

func newAdminHandler[Request, Reply any](serve func(*adminController, *eventloop.Task, Request) (Reply, error)) adminHandler {
	return func(c *adminController, task *eventloop.Task, body []byte) (any, error) {
		var request Request
		if len(body) > 0 {
			if err := json.Unmarshal(body, &request); err != nil {
				return nil, fmt.Errorf("malformed admin request body: %w", err)
			}
		}
		return serve(c, task, request)
	}
}

var adminHandlers = map[string]adminHandler{
	admin.MethodStatus:      newAdminHandler((*adminController).GetStatus),
	admin.MethodProgress:    newAdminHandler((*adminController).getProgress),
	admin.MethodSplit:       newAdminHandler((*adminController).splitTarget),
	admin.MethodMove:        newAdminHandler((*adminController).moveTarget),
	admin.MethodCancel:      newAdminHandler((*adminController).cancelWork),
	admin.MethodSetRule:     newAdminHandler((*adminController).setRule),
	admin.MethodClearRules:  newAdminHandler((*adminController).clearRules),
	admin.MethodListRules:   newAdminHandler((*adminController).listRules),
	admin.MethodAddIndex:    newAdminHandler((*adminController).addIndex),
	admin.MethodRemoveIndex: newAdminHandler((*adminController).removeIndex),
	admin.MethodListIndexes: newAdminHandler((*adminController).listIndexes),
	admin.MethodSetBalancer: newAdminHandler((*adminController).setBalancer),
	admin.MethodSettings:    newAdminHandler((*adminController).updateSettings),
	admin.MethodAddShard:    newAdminHandler((*adminController).addShard),
	admin.MethodRemoveShard: newAdminHandler((*adminController).removeShard),
	admin.MethodDrainNode:   newAdminHandler((*adminController).drainNode),
	admin.MethodRemoveNode:  newAdminHandler((*adminController).removeNode),

	admin.MethodRecoverShard:  newAdminHandler((*adminController).recoverShard),
	admin.MethodFinishUpgrade: newAdminHandler((*adminController).finishUpgrade),
	admin.MethodFindRevision:  newAdminHandler((*adminController).findRevision),
	admin.MethodFindAge:       newAdminHandler((*adminController).findAge),
	admin.MethodRemoveBackup:  newAdminHandler((*adminController).removeBackup),
	admin.MethodRecordBackup:  newAdminHandler((*adminController).recordBackup),
}

func (c *adminController) serveAdmin(task *eventloop.Task, method string, body []byte) ([]byte, error) {
	handler := adminHandlers[method]
	if handler == nil {
		return nil, fmt.Errorf("unknown admin method %q: use the kshard binary that the cluster runs", method)
	}
	if method != admin.MethodStatus && len(c.View.GetState().Routing) == 0 {
		return nil, errors.New("the cluster has no shards yet; `kshard status` shows what it is waiting for")
	}
	reply, err := handler(c, task, body)
	if err != nil {
		return nil, err
	}
	// A large status takes milliseconds to encode, and this loop also serves the sequencer.
	task.RunInBackground(func() { body, err = json.Marshal(reply) })
	return body, err
}

func (c *adminController) GetStatus(task *eventloop.Task, request admin.StatusRequest) (admin.Status, error) {
	return c.status.GetStatus(task, request)
}

// executeCommands runs the commands in order, but none if the current state would refuse any.
func (c *adminController) executeCommands(task *eventloop.Task, commands ...catalogstate.Command) (err error) {
	c.planLock.Acquire(task)
	defer c.planLock.Release()
	state := c.View.GetState()
	for _, command := range commands {
		if state, _, err = catalogstate.ApplyCommand(state, command); err != nil {
			return err
		}
	}
	for _, command := range commands {
		if _, err = c.Catalog.Execute(task, command); err != nil {
			return err
		}
	}
	return nil
}

func (c *adminController) resolveTarget(target admin.Target) (keyspace.Span, error) {
	prefix, err := target.ResolvePrefix(c.View.GetState().GetLayout())
	return keyspace.NewPrefixSpan(prefix), err
}

func findDataShard(state *cluster.State, id domain.ShardID) (*cluster.Shard, error) {
	if shard := state.FindShard(id); shard != nil && id != domain.CatalogShard {
		return shard, nil
	}
	return nil, fmt.Errorf("shard %d does not exist; `kshard status` lists the shards", id)
}
