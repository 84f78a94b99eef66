// Package workload sends kube-apiserver's requests to etcd v3 endpoints, measures the
// responses and checks every one of them. Load creates the objects; Run applies the load.
// Each call owns its connections and goroutines. The callbacks of Config run concurrently on those.
package workload

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/rovana-cloud/kshard/internal/bench/dataset"
)

// The size of the reference load at scale 1.
const (
	ReferenceObjectCount = 12_000_000
	ReferenceReadRate    = 150_000
	ReferenceWriteRate   = 25_000
)

// Route sends some types to a cluster of their own, with its own revisions.
type Route struct {
	Types     []string
	Endpoints []string
}

// Config describes a load or a run. Start from NewConfig. Rates, watches and API servers
// are totals, of which each process takes its share; concurrencies are per process.
type Config struct {
	// Endpoints serve every type that no Route names.
	Endpoints []string
	Routes    []Route
	TLS       *tls.Config

	Dataset dataset.Config
	// Types and Namespaces restrict the load if they are not empty. Concurrent runs on one
	// dataset must be disjoint in one of them, or be processes of one run.
	Types, Namespaces []string
	// Each key is written and read by exactly one of ProcessCount processes.
	ProcessIndex, ProcessCount int

	APIServerCount int
	// ClientsPerServer is the number of connections from an API server to each endpoint.
	// 0 means one per type, like kube-apiserver.
	ClientsPerServer int
	// RequestTimeout limits point requests, and ListTimeout pages, streams and counts.
	RequestTimeout, ListTimeout time.Duration
	// KeepaliveInterval is the silence after which a connection is pinged. It is closed
	// after a further third of the interval.
	KeepaliveInterval time.Duration

	// LoadConcurrency and LoadTTL are the number of concurrent creates in Load, and the
	// TTL of the events that it creates.
	LoadConcurrency int
	LoadTTL         time.Duration

	Seed uint64
	// The load starts no earlier than StartDelay after the call, and is measured for
	// Duration after Warmup.
	StartDelay, Warmup, Duration time.Duration
	// DrainTimeout limits each wait that follows the load: for the store to answer the
	// read-back, and for the watches to reach the final revision.
	DrainTimeout time.Duration
	// ExtendsDrain restarts DrainTimeout whenever a lagging watch advances. The command sets it.
	// Tests leave it off, since it would accept a store whose watches catch up arbitrarily slowly.
	ExtendsDrain bool

	// ReadRate and WriteRate are open-loop Poisson rates per second.
	ReadRate, WriteRate float64
	// From SurgeAt after the start of the load, both rates are multiplied by SurgeFactor for SurgeDuration.
	SurgeAt, SurgeDuration time.Duration
	SurgeFactor            float64
	// MaxInFlight is the number of open requests above which arrivals fail unsent.
	MaxInFlight int
	// ListFraction is the share of ReadRate that lists a namespace of at most MaxListSize keys.
	ListFraction float64
	MaxListSize  int
	// PageSize is the limit of each page. RangeStream replaces paging with one stream.
	PageSize    int
	RangeStream bool
	// StreamsRelists is RangeStream for the relists of watches alone.
	StreamsRelists bool
	// CountInterval is the mean time between an API server's counts of a type; 0 disables them.
	CountInterval time.Duration
	// RaceFraction is the share of writes that are sent twice from one revision.
	RaceFraction float64
	// ReadsBeforeWrites makes each update and delete follow a read of its key, and EventReadFraction is
	// the share of delivered puts that a read of their key follows. Both count toward ReadRate.
	ReadsBeforeWrites bool
	EventReadFraction float64
	// Clientv3Fraction is the share of point requests that go through etcd's client library.
	Clientv3Fraction float64
	EventTTL         time.Duration
	// CompactInterval is the period of kube-apiserver's compactor; 0 disables it.
	CompactInterval time.Duration

	WatchCount int
	// FanOut makes every watch type-wide.
	FanOut bool
	// ProgressInterval is the period of progress requests on each stream; 0 disables them.
	ProgressInterval time.Duration

	// ReadConcurrency and WriteConcurrency are numbers of closed-loop clients.
	ReadConcurrency, WriteConcurrency int
	// HotKeyWriters is the number of closed-loop clients that update one key.
	HotKeyWriters int
	// ChurnWorkers is the number of clients that empty and refill namespaces.
	ChurnWorkers int
	// FullListType is a type that one client lists repeatedly in full.
	FullListType string
	// FullListPageSize replaces PageSize for those lists, unless it is 0.
	FullListPageSize int
	// Those lists begin at FullListAt after the start of the load, but not during the warm-up.
	FullListAt time.Duration
	// FullListCount is the number of complete lists after which they end. 0 is no limit.
	FullListCount int
	// At RestartAt after the start of the load, every watch stream is dropped. It resumes
	// on another endpoint after RestartDowntime. 0 disables this.
	RestartAt, RestartDowntime time.Duration
	// At StormAt after the start of the load, every watch relists. 0 disables this.
	StormAt time.Duration
	// EndsAfterStorm ends the load before Duration, once every watch is current after the storm.
	EndsAfterStorm bool
	// StormAwaitsExpiry makes the store cause that storm: the watches are disconnected until StormAt, and
	// the load starts when the store has compacted a change in the range of each. Duration limits that wait.
	StormAwaitsExpiry bool
	// RollingRestartInterval, unless it is 0, makes the storm a rolling restart with this time between two API
	// servers. The watches of half of them expire, which needs a store whose compaction takes effect within Duration.
	RollingRestartInterval time.Duration

	// HistoryDirectory keeps the history. If it is empty, a temporary directory is used
	// and is kept only after a violation.
	HistoryDirectory string
	// SummaryPath receives the summary that a check across processes needs.
	SummaryPath string
	// KeysOnlySnapshots omits values from the lists before and after the load.
	KeysOnlySnapshots bool
	// StrictRevisions, ExternalCompaction and MaxHistoryAge are as in history.Metadata.
	StrictRevisions, ExternalCompaction bool
	MaxHistoryAge                       time.Duration

	// TimelineTypes have their own series in the timeline. All others share "other".
	TimelineTypes []string
	// ServerPIDs are local processes whose CPU time is reported.
	ServerPIDs []int
	// Log receives progress messages if it is not nil.
	Log io.Writer
	// OnStart, if not nil, is called when the load starts, and must not block.
	OnStart func()
	// OnLatency, if not nil, is called concurrently for each measured operation that succeeded.
	// intendedOffset is relative to the start of the measured window. It must not block.
	OnLatency func(operation string, intendedOffset, latency time.Duration)
	// OnError, if not nil, is called concurrently with each message that Report.Errors counts, also
	// those that it groups. It must not block.
	OnError func(message string)
	// OnExpiry, if not nil, is called concurrently when a list or a watch fails because revision is
	// compacted. It must not block.
	OnExpiry func(revision int64)
	// OnStormEnd, if not nil, is called when all watches are current after the storm, or the load has
	// ended. It must not block.
	OnStormEnd func()
}

// NewConfig returns the reference load with its objects and rates multiplied by scale.
func NewConfig(scale float64) Config {
	return Config{
		Endpoints: []string{"127.0.0.1:2379"},
		Dataset: dataset.Config{
			Prefix: "/registry", ObjectCount: int(scale * ReferenceObjectCount),
			PodFraction: dataset.DefaultPodFraction, ValueSize: 3000,
		},
		ProcessCount: 1, APIServerCount: 4,
		RequestTimeout: 34 * time.Second, ListTimeout: time.Minute, KeepaliveInterval: 30 * time.Second,
		LoadConcurrency: 256, LoadTTL: time.Hour,
		Seed: 1, Warmup: 2 * time.Second, Duration: 30 * time.Second, DrainTimeout: time.Minute,
		ReadRate: scale * ReferenceReadRate, WriteRate: scale * ReferenceWriteRate, MaxInFlight: 200_000,
		ListFraction: 0.002, MaxListSize: 2000, PageSize: 500, CountInterval: 96 * time.Second,
		RaceFraction: 0.01, EventTTL: 20 * time.Second, CompactInterval: 5 * time.Minute,
		WatchCount: 3000, RestartDowntime: time.Second,
		TimelineTypes: []string{dataset.Pods, dataset.Events, dataset.Leases},
	}
}

// UseReferenceClients selects the client behavior with which latency is measured.
func (c *Config) UseReferenceClients() {
	c.ReadsBeforeWrites, c.EventReadFraction, c.Clientv3Fraction = true, 0.02, 0.01
}

func (c *Config) validate() error {
	var problems []error
	require := func(isValid bool, name string, value any, expected string) {
		if !isValid {
			problems = append(problems, fmt.Errorf("%s is %v, expected %s", name, value, expected))
		}
	}
	require(len(c.Endpoints) > 0, "endpoints", c.Endpoints, "at least one")
	for _, route := range c.Routes {
		require(len(route.Types) > 0 && len(route.Endpoints) > 0, "route", route, "types and endpoints")
	}
	require(c.ProcessIndex >= 0 && c.ProcessIndex < c.ProcessCount, "process index", c.ProcessIndex, "0 to process count - 1")
	for name, value := range map[string]int{
		"API server count": c.APIServerCount, "load concurrency": c.LoadConcurrency, "in-flight limit": c.MaxInFlight,
	} {
		require(value > 0, name, value, "at least 1")
	}
	for name, value := range map[string]time.Duration{
		"duration": c.Duration, "request timeout": c.RequestTimeout, "list timeout": c.ListTimeout, "event TTL": c.EventTTL,
		"load TTL": c.LoadTTL, "drain timeout": c.DrainTimeout, "keepalive interval": c.KeepaliveInterval,
	} {
		require(value > 0, name, value, "a positive duration")
	}
	for name, value := range map[string]float64{
		"read rate": c.ReadRate, "write rate": c.WriteRate, "watch count": float64(c.WatchCount), "page size": float64(c.PageSize),
		"clients per server": float64(c.ClientsPerServer), "warmup": c.Warmup.Seconds(), "max history age": c.MaxHistoryAge.Seconds(),
		"list count": float64(c.FullListCount),
	} {
		require(value >= 0, name, value, "at least 0")
	}
	for name, value := range map[string]float64{
		"list fraction": c.ListFraction, "race fraction": c.RaceFraction,
		"event read fraction": c.EventReadFraction, "clientv3 fraction": c.Clientv3Fraction,
	} {
		require(value >= 0 && value <= 1, name, value, "0 to 1")
	}
	for name, value := range map[string]time.Duration{"restart time": c.RestartAt, "storm time": c.StormAt, "list time": c.FullListAt} {
		require(value < c.Warmup+c.Duration, name, value, "less than warmup + duration")
	}
	require(c.SurgeDuration == 0 || c.SurgeFactor > 0, "surge factor", c.SurgeFactor, "a positive number")
	if c.RollingRestartInterval > 0 {
		require(c.StormAt > 0, "storm time", c.StormAt, "a positive duration in a rolling restart")
		require(c.APIServerCount >= 2*c.ProcessCount, "API server count", c.APIServerCount, "at least 2 for each process in a rolling restart")
	}
	return errors.Join(problems...)
}

// getRateFactor returns the factor on the open-loop rates at offset after the start of the load.
func (c *Config) getRateFactor(offset time.Duration) float64 {
	if offset >= c.SurgeAt && offset < c.SurgeAt+c.SurgeDuration {
		return c.SurgeFactor
	}
	return 1
}

// getShare returns this process's part of total.
func (c *Config) getShare(total int) int {
	return (total + c.ProcessCount - 1 - c.ProcessIndex) / c.ProcessCount
}
