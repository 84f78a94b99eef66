package scale

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/measure"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

const printedKindCount = 10

// counters cover one process since StartMeasurement. A packet is one write to a socket.
type counters struct {
	// messageCounts and packetCounts are by wire.Kind.
	messageCounts, packetCounts [256]int
	byteCount                   int
	peers                       map[domain.NodeID]struct{}
	maxBatchDuration            time.Duration
	// maxBatchDuration and protocolDuration are real time, and the others are simulated time: of the loop, and of the parallel reads and writes.
	protocolDuration, socketDuration, readerDuration, writerDuration time.Duration
}

func (c *counters) countPacket(peer domain.NodeID, kind wire.Kind) {
	if c.peers == nil {
		c.peers = map[domain.NodeID]struct{}{}
	}
	c.packetCounts[kind]++
	c.peers[peer] = struct{}{}
}

// measurement covers the whole cluster since StartMeasurement.
type measurement struct {
	startTime              time.Duration
	kindNames              [256]string
	latencies              map[string][]time.Duration
	errorCounts, logCounts map[string]int
	startStages            map[string]measure.Histogram
}

func (m *measurement) countMessage(sender *process, message wire.Message, size int) {
	kind := message.GetKind()
	if sender.counters.messageCounts[kind]++; m.kindNames[kind] == "" {
		m.kindNames[kind] = strings.TrimPrefix(fmt.Sprintf("%T", message), "*")
	}
	sender.counters.byteCount += size
}

func (c *Cluster) recordLatency(operation string, startTime time.Duration, err error) {
	if c.latencies[operation] = append(c.latencies[operation], c.world.GetTime()-startTime); err != nil {
		c.errorCounts[operation]++
	}
}

// logCounter is a slog.Handler that counts each message from level Info.
type logCounter struct{ *measurement }

func (logCounter) Enabled(_ context.Context, level slog.Level) bool { return level >= slog.LevelInfo }
func (l logCounter) WithAttrs([]slog.Attr) slog.Handler             { return l }
func (l logCounter) WithGroup(string) slog.Handler                  { return l }

func (l logCounter) Handle(_ context.Context, record slog.Record) error {
	l.logCounts[record.Message]++
	return nil
}

// Measurement describes the time since StartMeasurement.
type Measurement struct {
	Duration time.Duration
	Roles    map[cluster.Role]RoleCosts
	// Latencies and ErrorCounts are by operation, and LogCounts by message.
	Latencies              map[string]Latency
	ErrorCounts, LogCounts map[string]int
	OpenRequestCount       int
	// StageMeans has the mean duration of each stage of read batches and rounds. It is valid if no node has stopped meanwhile.
	StageMeans map[string]time.Duration
}

// RoleCosts describe the running nodes of one role. Rates are per second, of what all of them have sent.
type RoleCosts struct {
	NodeCount            int
	PacketRate, ByteRate float64
	// MessageRates is by the message's type, and PacketRates by the type of the message that made the packet due.
	MessageRates, PacketRates map[string]float64
	// MaxPeerCount is the most nodes to which one has sent a packet.
	MaxPeerCount int
	// ProtocolCores is the real time of all protocol code, per simulated second.
	ProtocolCores float64
	// MaxLoopUtilization is the highest fraction of the time that one node has spent in socket calls and protocol code.
	MaxLoopUtilization float64
	// MaxReaderUtilization and MaxWriterUtilization are the same for the socket calls that run beside the loop.
	MaxReaderUtilization, MaxWriterUtilization float64
	// MaxBatchDuration is the longest real time of the protocol code in one batch.
	MaxBatchDuration time.Duration
	// TickCounts is the number of nodes by their current tick interval.
	TickCounts map[time.Duration]int
}

// Latency summarizes the finished operations of one kind.
type Latency struct {
	Count            int
	Median, P99, Max time.Duration
}

// StartMeasurement resets all counters.
func (c *Cluster) StartMeasurement() {
	c.measurement = measurement{startTime: c.world.GetTime(), latencies: map[string][]time.Duration{}, errorCounts: map[string]int{}, logCounts: map[string]int{}}
	for _, p := range c.processes {
		p.counters = counters{}
	}
	c.startStages = c.sumStages()
}

// sumStages adds the histograms of all running nodes.
func (c *Cluster) sumStages() map[string]measure.Histogram {
	sums := map[string]measure.Histogram{}
	add := func(stage string, added *measure.Histogram) {
		sum := sums[stage]
		for index, count := range added.Counts {
			sum.Counts[index] += count
		}
		sum.SumSeconds += added.SumSeconds
		sums[stage] = sum
	}
	for _, p := range c.processes {
		if p.state != stateRunning {
			continue
		}
		statistics := p.node.GetStatistics()
		if reads := statistics.PointReads; reads != nil {
			add("read_replica", &reads.ReplicaTimes)
			add("read_sequencer", &reads.SequencerTimes)
			add("read_batch", &reads.BatchTimes)
		}
		if shards := statistics.Shards; shards != nil {
			add("round_queue", &shards.Rounds.Queue)
			add("round_sequencer", &shards.Rounds.Allocation)
			add("round_commit", &shards.Rounds.Commit)
		}
	}
	return sums
}

// GetMeasurement returns the costs and latencies since StartMeasurement.
func (c *Cluster) GetMeasurement() Measurement {
	m := Measurement{
		Duration: c.world.GetTime() - c.startTime, Roles: map[cluster.Role]RoleCosts{}, Latencies: map[string]Latency{},
		ErrorCounts: maps.Clone(c.errorCounts), LogCounts: maps.Clone(c.logCounts), OpenRequestCount: c.openRequestCount,
		StageMeans: map[string]time.Duration{},
	}
	for stage, sum := range c.sumStages() {
		start := c.startStages[stage]
		m.StageMeans[stage] = sum.GetMeanSince(&start)
	}
	for _, role := range roles {
		m.Roles[role] = c.computeCosts(role, max(m.Duration, 1).Seconds())
	}
	for operation, values := range c.latencies {
		slices.Sort(values)
		m.Latencies[operation] = Latency{Count: len(values), Median: values[len(values)/2], P99: values[len(values)*99/100], Max: values[len(values)-1]}
	}
	return m
}

var roles = []cluster.Role{cluster.RoleCoordinator, cluster.RoleStorage, cluster.RoleGateway}

func (c *Cluster) computeCosts(role cluster.Role, seconds float64) RoleCosts {
	costs := RoleCosts{MessageRates: map[string]float64{}, PacketRates: map[string]float64{}, TickCounts: map[time.Duration]int{}}
	for _, p := range c.processes {
		if !p.record.HasRole(role) || p.state != stateRunning {
			continue
		}
		costs.NodeCount++
		costs.TickCounts[p.loop.GetTickInterval()]++
		costs.ByteRate += float64(p.counters.byteCount) / seconds
		costs.ProtocolCores += p.counters.protocolDuration.Seconds() / seconds
		costs.MaxLoopUtilization = max(costs.MaxLoopUtilization, (p.counters.protocolDuration+p.counters.socketDuration).Seconds()/seconds)
		costs.MaxReaderUtilization = max(costs.MaxReaderUtilization, p.counters.readerDuration.Seconds()/seconds)
		costs.MaxWriterUtilization = max(costs.MaxWriterUtilization, p.counters.writerDuration.Seconds()/seconds)
		costs.MaxBatchDuration = max(costs.MaxBatchDuration, p.counters.maxBatchDuration)
		costs.MaxPeerCount = max(costs.MaxPeerCount, len(p.counters.peers))
		for kind, count := range p.counters.messageCounts {
			if count > 0 {
				costs.MessageRates[c.kindNames[kind]] += float64(count) / seconds
				costs.PacketRates[c.kindNames[kind]] += float64(p.counters.packetCounts[kind]) / seconds
				costs.PacketRate += float64(p.counters.packetCounts[kind]) / seconds
			}
		}
	}
	return costs
}

// Print writes m as text, with the rates of each role as means of its nodes. Each type has its messages and its packets.
func (m *Measurement) Print(output io.Writer) {
	var packetRate, protocolCores float64
	for _, role := range roles {
		costs := m.Roles[role]
		nodeCount := float64(max(costs.NodeCount, 1))
		packetRate, protocolCores = packetRate+costs.PacketRate, protocolCores+costs.ProtocolCores
		fmt.Fprintf(output, "  %v x%d: packets/s=%.1f kB/s=%.1f protocol_cores=%.4f max_utilization=(loop %.3f, reader %.3f, writer %.3f) max_batch=%v max_peers=%d ticks=%v\n   ", role, costs.NodeCount,
			costs.PacketRate/nodeCount, costs.ByteRate/nodeCount/1000, costs.ProtocolCores/nodeCount, costs.MaxLoopUtilization, costs.MaxReaderUtilization, costs.MaxWriterUtilization,
			costs.MaxBatchDuration.Round(10*time.Microsecond), costs.MaxPeerCount, costs.TickCounts)
		kinds := slices.Sorted(maps.Keys(costs.MessageRates))
		slices.SortStableFunc(kinds, func(a, b string) int { return cmp.Compare(costs.MessageRates[b], costs.MessageRates[a]) })
		for _, kind := range kinds[:min(len(kinds), printedKindCount)] {
			fmt.Fprintf(output, " %s=%.1f/%.1f", kind, costs.MessageRates[kind]/nodeCount, costs.PacketRates[kind]/nodeCount)
		}
		fmt.Fprintln(output)
	}
	fmt.Fprintf(output, "  total: seconds=%.2f packets/s=%.0f protocol_cores=%.2f open_requests=%d\n", m.Duration.Seconds(), packetRate, protocolCores, m.OpenRequestCount)
	for _, operation := range slices.Sorted(maps.Keys(m.Latencies)) {
		latency := m.Latencies[operation]
		fmt.Fprintf(output, "  %s: rate=%.0f errors=%d p50=%.1f p99=%.1f max=%.1f ms\n", operation, float64(latency.Count)/m.Duration.Seconds(),
			m.ErrorCounts[operation], latency.Median.Seconds()*1000, latency.P99.Seconds()*1000, latency.Max.Seconds()*1000)
	}
	fmt.Fprint(output, "  mean stages:")
	for _, stage := range slices.Sorted(maps.Keys(m.StageMeans)) {
		fmt.Fprintf(output, " %s=%.1f", stage, m.StageMeans[stage].Seconds()*1000)
	}
	fmt.Fprintln(output, " ms")
	for _, message := range slices.Sorted(maps.Keys(m.LogCounts)) {
		fmt.Fprintf(output, "  logged %d times: %s\n", m.LogCounts[message], message)
	}
}
