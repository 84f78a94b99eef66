//go:build linux

// Command clustersize measures a large cluster of real processes on one machine: how long it takes to form, what its idle
// nodes cost, and whether a checked load survives the loss and return of a zone and a restart by zone. docs/performance.md has the results.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/pflag"
)

type options struct {
	coordinatorCount, shardCount, gatewayCount, firstPort int
	objectCount, readRate, writeRate, watchCount          int
	programDirectory, parentDirectory                     string
	timeout, idleDelay, phaseDuration                     time.Duration
	phases                                                []string
}

// phases run on a cluster that has formed and has split its keys over all shards.
var phases = map[string]func(*localCluster, context.Context) error{
	"idle":         (*localCluster).measureIdleCost,
	"zone-restart": (*localCluster).restartByZone,
	"zone-loss":    (*localCluster).loseZoneUnderLoad,
}

func main() {
	var o options
	pflag.IntVar(&o.coordinatorCount, "coordinators", 6, "the number of coordinators")
	pflag.IntVar(&o.shardCount, "shards", 305, "the number of shards, each with three storage nodes")
	pflag.IntVar(&o.gatewayCount, "gateways", 80, "the number of gateways")
	pflag.IntVar(&o.firstPort, "first-port", 10000, "the first of the loopback ports, of which each node takes three")
	pflag.IntVar(&o.objectCount, "objects", 100_000, "the number of objects of the load")
	pflag.IntVar(&o.readRate, "read-rate", 6000, "the reads per second of the load")
	pflag.IntVar(&o.writeRate, "write-rate", 1000, "the writes per second of the load")
	pflag.IntVar(&o.watchCount, "watches", 3000, "the number of watches of the load")
	pflag.StringVar(&o.programDirectory, "programs", "bin", "the directory of kshard and kshard-bench")
	pflag.StringVar(&o.parentDirectory, "temporary-dir", os.TempDir(), "the parent of the data directories, which take about 40 MB for each storage node")
	pflag.DurationVar(&o.timeout, "timeout", 2*time.Minute, "the timeout of each wait for the cluster")
	pflag.DurationVar(&o.idleDelay, "idle-delay", 25*time.Second, "the time without requests before the idle cost is measured")
	pflag.DurationVar(&o.phaseDuration, "duration", 10*time.Second, "the length of the idle measurement, and of the load before, during and after the loss of the zone")
	pflag.StringSliceVar(&o.phases, "phases", []string{"idle", "zone-loss", "zone-restart"}, "what to measure once the cluster has formed, in order")
	pflag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	err := runBenchmark(ctx, o)
	if stop(); err != nil {
		fmt.Fprintln(os.Stderr, "clustersize:", err)
		os.Exit(1)
	}
}

func runBenchmark(ctx context.Context, o options) (err error) {
	if o.coordinatorCount < zoneCount || o.shardCount < 2 || o.gatewayCount < 2 {
		return fmt.Errorf("--coordinators must be at least %d, and --shards and --gateways at least 2", zoneCount)
	}
	for _, name := range o.phases {
		if phases[name] == nil {
			return fmt.Errorf("phase %q is unknown", name)
		}
	}
	directory, err := os.MkdirTemp(o.parentDirectory, "clustersize-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	c, err := newLocalCluster(o, directory)
	if err != nil {
		return err
	}
	defer c.printLogSummary()
	defer c.stopNodes(c.nodes, syscall.SIGKILL)
	if err := c.formCluster(ctx); err != nil {
		return fmt.Errorf("form the cluster: %w", err)
	}
	for _, name := range o.phases {
		if err := phases[name](c, ctx); err != nil {
			return fmt.Errorf("phase %s: %w", name, err)
		}
	}
	return nil
}

func (c *localCluster) formCluster(ctx context.Context) error {
	startTime := time.Now()
	if err := c.startNodes(ctx, c.nodes); err != nil {
		return err
	}
	startDuration := time.Since(startTime)
	if err := c.waitUntilReady(ctx, c.nodes); err != nil {
		return errors.Join(fmt.Errorf("%.1f s to start the nodes, then %w", startDuration.Seconds(), err), c.printUsage(ctx, "unformed", time.Second))
	}
	fmt.Printf("%d nodes formed in %.1f s, of which %.1f s to start them\n", len(c.nodes), time.Since(startTime).Seconds(), startDuration.Seconds())
	c.printSettlingTime(ctx, startTime)
	keys, err := c.runProgram(ctx, "kshard-bench", "partition", "--parts", strconv.Itoa(c.options.shardCount), "--objects", strconv.Itoa(c.options.objectCount))
	if err != nil {
		return err
	}
	startTime = time.Now()
	ctx, cancel := context.WithTimeout(ctx, c.options.timeout)
	defer cancel()
	if _, err := c.runSubcommand(ctx, "split", "/registry/", "--at-key", strings.Join(strings.Fields(string(keys)), ",")); err != nil {
		return err
	}
	fmt.Printf("split in %.1f s\n", time.Since(startTime).Seconds())
	return nil
}

func (c *localCluster) measureIdleCost(ctx context.Context) error {
	if err := sleepFor(ctx, c.options.idleDelay); err != nil {
		return err
	}
	return c.printUsage(ctx, "idle", c.options.phaseDuration)
}
