package main

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"runtime/pprof"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/simulation/scale"
)

// maxStepArgument keeps each argument within the range of a duration and of an integer.
const maxStepArgument = 1e9

const (
	collectionCheckInterval = 10 * time.Millisecond
	minGarbageBytes         = 64 << 20
)

// scaleRun is the state that the steps of `kshard-sim scale` share.
type scaleRun struct {
	*scale.Cluster
	output io.Writer
}

type stepType struct {
	parameters, description string
	// isMeasured makes the step print its costs and latencies.
	isMeasured bool
	run        func(r scaleRun, arguments []float64) error
}

func runForSeconds(r scaleRun, arguments []float64) error {
	return r.RunFor(time.Duration(arguments[0] * float64(time.Second)))
}

func newStopStep(description string, isSilent bool, isSelected func(cluster.Node) bool) stepType {
	return stepType{description: description, run: func(r scaleRun, _ []float64) error {
		r.StopNodes(isSilent, isSelected)
		return nil
	}}
}

var stepTypes = map[string]stepType{
	"run":     {":SECONDS", "let simulated time pass", false, runForSeconds},
	"measure": {":SECONDS", "the same, and print the costs and latencies", true, runForSeconds},
	"split":   {"", "spread the keys over all shards", true, func(r scaleRun, _ []float64) error { return r.SplitKeys() }},
	"load": {":READS:WRITES", "set the requests per second", false, func(r scaleRun, arguments []float64) error {
		r.SetLoad(arguments[0], arguments[1])
		return nil
	}},
	"namespace-watches": {":COUNT", "watch namespaces, through all gateways", false, func(r scaleRun, arguments []float64) error {
		return r.OpenNamespaceWatches(int(arguments[0]))
	}},
	"wide-watches": {":GATEWAYS", "watch the type pods once on each of some gateways", false, func(r scaleRun, arguments []float64) error {
		return r.OpenWideWatches(int(arguments[0]))
	}},
	"list": {":PAGE_SIZE:PAGES", "list the type pods", true, func(r scaleRun, arguments []float64) error {
		return r.ListPages(int64(arguments[0]), int(arguments[1]))
	}},
	"kill-zone":    newStopStep("kill the coordinators and storage nodes of one zone", false, scale.IsInFirstZone),
	"silence-zone": newStopStep("the same, but their machines drop all packets", true, scale.IsInFirstZone),
	"kill-all":     newStopStep("kill all coordinators and storage nodes", false, func(cluster.Node) bool { return true }),
	"kill": {":FIRST_ID:COUNT", "kill COUNT nodes of the zone of node FIRST_ID", false, func(r scaleRun, arguments []float64) error {
		r.StopNodes(false, func(node cluster.Node) bool {
			offset := int(node.ID) - int(arguments[0])
			return offset >= 0 && offset%3 == 0 && offset/3 < int(arguments[1])
		})
		return nil
	}},
	"pause": {":FIRST_ID:COUNT:PERCENT", "pause COUNT nodes at random, for PERCENT of the time", false, func(r scaleRun, arguments []float64) error {
		if arguments[2] >= 100 {
			return errors.New("PERCENT must be below 100")
		}
		r.SetPausedShare(arguments[2]/100, func(id domain.NodeID) bool {
			return float64(id) >= arguments[0] && float64(id) < arguments[0]+arguments[1]
		})
		return nil
	}},
	"restart": {"", "start the stopped nodes, and wait until they are ready", true, func(r scaleRun, _ []float64) error {
		r.RestartNodes()
		return r.WaitUntilReady()
	}},
	"status": {"", "print a summary of the cluster's status", false, printStatus},
}

func printStatus(r scaleRun, _ []float64) error {
	status, err := r.GetStatus()
	if err != nil {
		return err
	}
	usedShards := map[domain.ShardID]bool{}
	for _, route := range status.Spans {
		usedShards[route.Shard] = true
	}
	fmt.Fprintf(r.output, "  spans=%d used_shards=%d moves=%d problems=%d %.300s\n", len(status.Spans), len(usedShards), len(status.Moves), len(status.Problems), fmt.Sprint(status.Problems))
	return nil
}

type step struct {
	stepType
	text      string
	arguments []float64
}

func parseStep(text string) (step, error) {
	fields := strings.Split(text, ":")
	parsed := step{stepType: stepTypes[fields[0]], text: text}
	if parsed.run == nil {
		return parsed, fmt.Errorf("step %q is unknown; use one of %q", text, slices.Sorted(maps.Keys(stepTypes)))
	}
	if len(fields)-1 != strings.Count(parsed.parameters, ":") {
		return parsed, fmt.Errorf("step %q must have the form %s%s", text, fields[0], parsed.parameters)
	}
	for _, field := range fields[1:] {
		argument, err := strconv.ParseFloat(field, 64)
		if err != nil || math.IsNaN(argument) || argument < 0 || argument > maxStepArgument {
			return parsed, fmt.Errorf("argument %q of step %q must be a number from 0 to %.0f", field, text, float64(maxStepArgument))
		}
		parsed.arguments = append(parsed.arguments, argument)
	}
	return parsed, nil
}

func describeSteps() (text string) {
	for _, name := range slices.Sorted(maps.Keys(stepTypes)) {
		text += fmt.Sprintf("\n  %-29s %s", name+stepTypes[name].parameters, stepTypes[name].description)
	}
	return text
}

func newScaleCommand() *cobra.Command {
	options, profilePath := scale.NewOptions(305, 80), ""
	command := &cobra.Command{
		Use:     "scale [STEP...]",
		Short:   "Simulate a large cluster, and count its messages and packets",
		Long:    "Form a large simulated cluster, and run the steps in order:\n" + describeSteps(),
		Example: "  kshard-sim scale --shards 64 --gateways 20 split load:150000:25000 run:1 measure:1 kill-zone run:2 measure:1",
		RunE: func(command *cobra.Command, arguments []string) error {
			if !command.Flags().Changed("storage-nodes") {
				options.StorageNodeCount = scale.NewOptions(options.ShardCount, options.GatewayCount).StorageNodeCount
			}
			return runScaleSteps(command.OutOrStdout(), options, profilePath, arguments)
		},
	}
	flags := command.Flags()
	flags.Uint64Var(&options.Seed, "seed", options.Seed, "the seed")
	flags.IntVar(&options.CoordinatorCount, "coordinators", options.CoordinatorCount, "the number of coordinators")
	flags.IntVar(&options.ShardCount, "shards", options.ShardCount, "the number of shards")
	flags.IntVar(&options.StorageNodeCount, "storage-nodes", 0, "the number of storage nodes (default three for each shard)")
	flags.IntVar(&options.GatewayCount, "gateways", options.GatewayCount, "the number of gateways")
	flags.IntVar(&options.WideShardCount, "wide-shards", options.WideShardCount, "the number of shards of the type pods")
	flags.DurationVar(&options.RoundTrip, "round-trip", options.RoundTrip, "the mean round trip of the network")
	flags.DurationVar(&options.Jitter, "jitter", 0, "the mean of a further, heavy-tailed part of each round trip")
	flags.DurationVar(&options.DiskDelay, "disk-delay", options.DiskDelay, "the mean duration of disk work")
	flags.DurationVar(&options.PacketCost, "packet-cost", 0, "the time that each sent or received packet takes of a node's one network thread")
	flags.BoolVar(&options.ChargesCoordinators, "charge-coordinators", true, "charge the real time of the coordinators' code; false makes a run repeatable")
	flags.Int64Var(&options.BalancerTrafficFactor, "balancer-traffic-factor", 0, "enable the balancer, and multiply the traffic that it sees")
	flags.StringVar(&profilePath, "cpu-profile", "", "write a CPU profile of the last measured step to this file; its label role names the nodes")
	return command
}

func runScaleSteps(output io.Writer, options scale.Options, profilePath string, arguments []string) error {
	steps := []step{{text: "form", stepType: stepType{isMeasured: true, run: func(r scaleRun, _ []float64) error { return r.WaitUntilReady() }}}}
	for _, argument := range arguments {
		parsed, err := parseStep(argument)
		if err != nil {
			return err
		}
		steps = append(steps, parsed)
	}
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	simulated, err := scale.Start(options)
	if err != nil {
		return err
	}
	defer simulated.Close()
	simulated.RunEvery(collectionCheckInterval, collectGarbageIfDue)
	for _, next := range steps {
		if err := next.execute(scaleRun{simulated, output}, profilePath); err != nil {
			return fmt.Errorf("step %q: %w", next.text, err)
		}
	}
	return nil
}

// collectGarbageIfDue replaces the concurrent collector, whose work for all nodes would be charged to the coordinators.
func collectGarbageIfDue() {
	samples := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/live:bytes"}}
	if metrics.Read(samples); samples[0].Value.Uint64() > 2*samples[1].Value.Uint64()+minGarbageBytes {
		runtime.GC()
	}
}

func (s step) execute(r scaleRun, profilePath string) (err error) {
	if s.isMeasured && profilePath != "" {
		var file *os.File
		if file, err = os.Create(profilePath); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, file.Close()) }()
		if err := pprof.StartCPUProfile(file); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	fmt.Fprintln(r.output, s.text)
	startTime := time.Now()
	r.StartMeasurement()
	err = s.run(r, s.arguments)
	if s.isMeasured {
		measurement := r.GetMeasurement()
		measurement.Print(r.output)
		fmt.Fprintf(r.output, "  took %v of real time\n", time.Since(startTime).Round(time.Second))
	}
	return err
}
