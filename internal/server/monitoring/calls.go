package monitoring

import (
	"strconv"
	"strings"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/measure"
)

// Clients choose the keys, so the values of the label "resource" need bounds.
const (
	maxResourceCount = 200
	// maxResourceLength fits an API group and a plural name.
	maxResourceLength = 320
	noResource        = "(none)"
	otherResource     = "(other)"
)

// formatResource returns the label of a resource name, with unprintable and invalid bytes escaped.
func formatResource(name string) string {
	if len(name) > maxResourceLength {
		return otherResource
	}
	quoted := strconv.Quote(name)
	return quoted[1 : len(quoted)-1]
}

// callSeries counts the calls of one operation on one resource.
type callSeries struct {
	operation, resource string
	durations           measure.Histogram
	codeCounts          [codes.Unauthenticated + 1]uint64
}

type resourceCalls struct {
	label string
	// series has one element for each operation, of which there are about ten.
	series []*callSeries
}

// CallRecorder counts a gateway's calls. It belongs to the loop. The first maxResourceCount types
// that it sees get a label of their own.
type CallRecorder struct {
	// Several type names share a value of byLabel if their labels are equal.
	byTypeName, byLabel map[string]*resourceCalls
}

// NewCallRecorder returns an empty recorder.
func NewCallRecorder() *CallRecorder {
	r := &CallRecorder{byLabel: map[string]*resourceCalls{}}
	r.byTypeName = map[string]*resourceCalls{"": r.getByLabel(noResource)}
	return r
}

func (r *CallRecorder) getByLabel(label string) *resourceCalls {
	if r.byLabel[label] == nil {
		r.byLabel[label] = &resourceCalls{label: label}
	}
	return r.byLabel[label]
}

func (r *CallRecorder) addType(typeName string) *resourceCalls {
	if len(r.byTypeName) > maxResourceCount || len(typeName) > maxResourceLength {
		return r.getByLabel(otherResource)
	}
	// The name is a part of a key, which the map must not retain.
	typeName = strings.Clone(typeName)
	r.byTypeName[typeName] = r.getByLabel(formatResource(admin.GetResourceName(typeName)))
	return r.byTypeName[typeName]
}

func (c *resourceCalls) getSeries(operation string) *callSeries {
	for _, series := range c.series {
		if series.operation == operation {
			return series
		}
	}
	c.series = append(c.series, &callSeries{operation: operation, resource: c.label})
	return c.series[len(c.series)-1]
}

// ObserveCall suits frontend.Options.ObserveCall.
func (r *CallRecorder) ObserveCall(operation, typeName string, code codes.Code, duration time.Duration) {
	calls := r.byTypeName[typeName]
	if calls == nil {
		calls = r.addType(typeName)
	}
	series := calls.getSeries(operation)
	series.durations.AddDuration(duration)
	series.codeCounts[min(code, codes.Unauthenticated)]++
}

func (r *CallRecorder) copySeries() (copies []callSeries) {
	for _, calls := range r.byLabel {
		for _, series := range calls.series {
			copies = append(copies, *series)
		}
	}
	return copies
}

func writeCalls(w writer, calls []callSeries) {
	for index := range calls {
		series := &calls[index]
		w := w.addLabel("operation", series.operation).addLabel("resource", series.resource)
		w.writeHistogram("request_duration_seconds", "Time from a call's admission to its answer; for a list, until its client has read it.", &series.durations)
		for code, count := range series.codeCounts {
			if count > 0 {
				w.addLabel("code", codes.Code(code).String()).writeCounter("requests_total", "Finished calls other than watches, by gRPC status.", count)
			}
		}
	}
}
