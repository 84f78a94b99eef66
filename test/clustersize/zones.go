//go:build linux

package main

import (
	"context"
	"fmt"
	"syscall"
	"time"
)

// failoverDuration is the time after the loss of a zone that is reported apart.
const failoverDuration = 2 * time.Second

func (c *localCluster) listZoneNodes(zone string) []*node {
	return c.listNodes(func(n *node) bool { return n.zone == zone })
}

// startAndWait starts nodes, and returns once they are ready.
func (c *localCluster) startAndWait(ctx context.Context, nodes []*node) error {
	if err := c.startNodes(ctx, nodes); err != nil {
		return err
	}
	return c.waitUntilReady(ctx, nodes)
}

// loseZoneUnderLoad kills all nodes of the first zone, gateways included, and starts them again.
func (c *localCluster) loseZoneUnderLoad(ctx context.Context) error {
	return c.runUnderLoad(ctx, c.nodes, func(load *checkedLoad) error {
		load.startPeriod("before")
		if err := c.printUsage(ctx, "loaded", c.options.phaseDuration); err != nil {
			return err
		}
		load.startPeriod("failover")
		nodes := c.listZoneNodes(getZone(0))
		c.stopNodes(nodes, syscall.SIGKILL)
		if err := sleepFor(ctx, failoverDuration); err != nil {
			return err
		}
		load.startPeriod("zone down")
		if err := sleepFor(ctx, c.options.phaseDuration); err != nil {
			return err
		}
		load.startPeriod("return")
		startTime := time.Now()
		if err := c.startAndWait(ctx, nodes); err != nil {
			return err
		}
		fmt.Printf("the zone returned in %.1f s\n", time.Since(startTime).Seconds())
		c.printSettlingTime(ctx, startTime)
		return nil
	})
}

// restartByZone follows the procedure of docs/operations.md#restart-nodes: for each zone it waits until that is safe, and restarts all its nodes at once.
// Each zone has its own load, through the gateways of the other zones. The printed time excludes the starts and checks of those loads.
func (c *localCluster) restartByZone(ctx context.Context) error {
	var totalDuration time.Duration
	for index := range zoneCount {
		zone := getZone(index)
		err := c.runUnderLoad(ctx, c.listNodes(func(n *node) bool { return n.zone != zone }), func(load *checkedLoad) error {
			load.startPeriod("restart of " + zone)
			startTime := time.Now()
			defer func() { totalDuration += time.Since(startTime) }()
			return c.restartZone(ctx, zone, getZone(index+1))
		})
		if err != nil {
			return err
		}
	}
	fmt.Printf("all zones restarted in %.1f s\n", totalDuration.Seconds())
	return nil
}

// restartZone returns once nextZone may stop, so that the load also covers the catch-up of zone.
func (c *localCluster) restartZone(ctx context.Context, zone, nextZone string) error {
	if err := c.waitUntilSafe(ctx, zone); err != nil {
		return err
	}
	c.stopNodes(c.listZoneNodes(zone), syscall.SIGTERM)
	if err := c.startAndWait(ctx, c.listZoneNodes(zone)); err != nil {
		return err
	}
	return c.waitUntilSafe(ctx, nextZone)
}

func (c *localCluster) waitUntilSafe(ctx context.Context, zone string) error {
	_, err := c.runSubcommand(ctx, "status", "--wait-until-safe", c.options.timeout.String(), "--zone", zone)
	return err
}
