package scale

import (
	"errors"
	"fmt"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/coordinator/controller"
)

// callAdmin calls the controller through the first gateway.
func (c *Cluster) callAdmin(method string, request, reply any) error {
	var id admin.CallID
	if admin.NeedsCallID(method) {
		var progress admin.Progress
		if err := c.callAdmin(admin.MethodProgress, admin.Goal{NeedsStartVersion: admin.NeedsStartVersion(method, request)}, &progress); err != nil {
			return err
		}
		id = admin.CallID{Token: c.world.Random.Uint64() | 1, CatalogVersion: progress.CatalogVersion, StartVersion: progress.StartVersion}
	}
	encoded, err := admin.EncodeCall(id, method, request)
	if err != nil {
		return err
	}
	p, response := c.listGateways()[0], []byte(nil)
	p.postEvent(func() {
		p.loop.StartTask(func(task *eventloop.Task) { response = controller.ForwardAdminCall(task, p.node.Catalog, encoded) })
	})
	if !c.world.RunUntil(waitTimeout, func() bool { return response != nil }) {
		return fmt.Errorf("the call %s has no reply after %v", method, waitTimeout)
	}
	return admin.DecodeResponse(response, reply)
}

// SplitKeys gives each shard an equal part of the workload's namespaces, and waits for the moves.
func (c *Cluster) SplitKeys() error {
	request, shardCount := admin.SplitRequest{Target: admin.Target{Name: keyspace.DefaultPrefix}}, c.options.ShardCount
	if shardCount == 1 {
		return nil
	}
	for index := 1; index < shardCount; index++ {
		request.AtKeys = append(request.AtKeys, c.getNamespacePrefix((index*namespaceCount+shardCount-1)/shardCount))
	}
	var goal admin.Goal
	if err := c.callAdmin(admin.MethodSplit, request, &goal); err != nil {
		return err
	}
	return c.waitUntil(250*time.Millisecond, func() error {
		var progress admin.Progress
		if err := c.callAdmin(admin.MethodProgress, goal, &progress); err != nil || progress.IsDone {
			return err
		}
		return errors.New("the split is in progress")
	})
}

// GetStatus returns what `kshard status` shows.
func (c *Cluster) GetStatus() (status admin.Status, err error) {
	err = c.callAdmin(admin.MethodStatus, admin.StatusRequest{}, &status)
	return status, err
}
