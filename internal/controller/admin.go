package controller

import (
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/rovana-cloud/kshard/internal/admin"
	"github.com/rovana-cloud/kshard/internal/catalog"
	"github.com/rovana-cloud/kshard/internal/cluster"
	"github.com/rovana-cloud/kshard/internal/eventloop"
	"github.com/rovana-cloud/kshard/internal/keyspace"
	"github.com/rovana-cloud/kshard/internal/wire"
)

// forwardTimeout is below the admin client's timeout for one attempt.
const forwardTimeout = 8 * time.Second

// ForwardAdminCall passes the payload of an admin call from a gateway to the controller, and
// returns the payload of the response, which also carries any error.
func ForwardAdminCall(task *eventloop.Task, client *catalog.Client, payload []byte) []byte {
	request, err := admin.DecodeRequest(payload)
	var body json.RawMessage
	if err == nil {
		body, err = client.CallAdmin(task, request.Method, request.Body, forwardTimeout)
	}
	if errors.Is(err, catalog.ErrUnavailable) {
		err = admin.MarkRetryable(err)
	}
	task.RunInBackground(func() { payload = admin.EncodeResponse(body, err) })
	return payload
}

// adminHandler serves one method, given its JSON body.
type adminHandler func(c *controller, task *eventloop.Task, body []byte) (any, error)

func newAdminHandler[Request, Reply any](serve func(*controller, *eventloop.Task, Request) (Reply, error)) adminHandler {
	return func(c *controller, task *eventloop.Task, body []byte) (any, error) {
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
	admin.MethodStatus:      newAdminHandler((*controller).getStatus),
	admin.MethodProgress:    newAdminHandler((*controller).getProgress),
	admin.MethodSplit:       newAdminHandler((*controller).splitTarget),
	admin.MethodMove:        newAdminHandler((*controller).moveTarget),
	admin.MethodCancel:      newAdminHandler((*controller).cancelWork),
	admin.MethodSetRule:     newAdminHandler((*controller).setRule),
	admin.MethodClearRules:  newAdminHandler((*controller).clearRules),
	admin.MethodListRules:   newAdminHandler((*controller).listRules),
	admin.MethodSetBalancer: newAdminHandler((*controller).setBalancer),
	admin.MethodSettings:    newAdminHandler((*controller).updateSettings),
	admin.MethodAddShard:    newAdminHandler((*controller).addShard),
	admin.MethodRemoveShard: newAdminHandler((*controller).removeShard),
	admin.MethodDrainNode:   newAdminHandler((*controller).drainNode),
	admin.MethodRemoveNode:  newAdminHandler((*controller).removeNode),

	admin.MethodRecoverShard:  newAdminHandler((*controller).recoverShard),
	admin.MethodFinishUpgrade: newAdminHandler((*controller).finishUpgrade),
	admin.MethodFindRevision:  newAdminHandler((*controller).findRevision),
	admin.MethodRecordBackup:  newAdminHandler((*controller).recordBackup),
}

func (c *controller) serveAdmin(task *eventloop.Task, method string, body []byte) ([]byte, error) {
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

// executeCommands runs the commands in order, but none if the current state would refuse any.
func (c *controller) executeCommands(task *eventloop.Task, commands ...catalog.Command) (err error) {
	c.planLock.acquire(task)
	defer c.planLock.release()
	state := c.View.GetState()
	for _, command := range commands {
		if state, _, err = catalog.ApplyCommand(state, command); err != nil {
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

func (c *controller) resolveTarget(target admin.Target) (keyspace.Span, error) {
	prefix, err := target.ResolvePrefix(c.View.GetState().GetLayout())
	return keyspace.NewPrefixSpan(prefix), err
}

func findDataShard(state *cluster.State, id wire.ShardID) (*cluster.Shard, error) {
	if shard := state.FindShard(id); shard != nil && id != wire.CatalogShard {
		return shard, nil
	}
	return nil, fmt.Errorf("shard %d does not exist; `kshard status` lists the shards", id)
}
