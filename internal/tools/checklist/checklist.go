// Package checklist collects what a command could not verify, and fails the command unless the operator has accepted that.
package checklist

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/rovana-cloud/kshard/internal/tools/paging"
)

// Postcondition names a property of a command's result. A command succeeds only if it has verified each one,
// or the operator has accepted it unverified.
type Postcondition string

// The values of --accept-unverified.
const (
	Allocations Postcondition = "allocations"
	Deletions   Postcondition = "deletions"
	Owners      Postcondition = "owners"
	Readability Postcondition = "readability"
	Sizes       Postcondition = "sizes"
	TTLs        Postcondition = "ttls"
)

var postconditions = map[Postcondition]struct{ statement, remedy string }{
	Allocations: {"no two Services share a node port or a cluster IP", "Compare the Services with kubectl afterwards, and restart one API server before anyone creates a Service"},
	Deletions:   {"Kubernetes is not deleting the objects or their namespaces", "Check with kubectl that they have no deletionTimestamp"},
	Owners:      {"each object has an owner, without which the garbage collector deletes it", "Check the ownerReferences with kubectl before you start kube-controller-manager"},
	Readability: {
		"the API servers can read the restored objects",
		"One unreadable object fails every list of its type, and keeps a restarted API server unready. Make sure that every API server has these keys, encodings and versions",
	},
	Sizes: {"clients can update each object", "Raise --max-request-bytes on all gateways"},
	TTLs:  {"each key expires within 3 s of its lease in etcd", "Run the import closer to the cluster, while all its shards serve"},
}

// Checklist collects the postconditions that a command could not verify. It is safe for concurrent use.
// As a pflag.Value, it takes the names that the operator accepts.
type Checklist struct {
	mutex    sync.Mutex
	accepted []string
	// reasons maps each reason to whether it has been reported as accepted.
	reasons map[Postcondition]map[string]bool
}

// Set accepts the postconditions in a comma-separated list.
func (c *Checklist) Set(names string) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for name := range strings.SplitSeq(names, ",") {
		if _, exists := postconditions[Postcondition(name)]; !exists {
			return fmt.Errorf("%q is not one of %v", name, slices.Sorted(maps.Keys(postconditions)))
		}
		c.accepted = append(c.accepted, name)
	}
	return nil
}

func (c *Checklist) String() string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return strings.Join(c.accepted, ",")
}

// Type is the placeholder in the flag's help.
func (*Checklist) Type() string { return "CHECK,..." }

// AddUnverified records a reason why the command cannot verify postcondition.
func (c *Checklist) AddUnverified(postcondition Postcondition, format string, arguments ...any) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.reasons == nil {
		c.reasons = map[Postcondition]map[string]bool{}
	}
	if c.reasons[postcondition] == nil {
		c.reasons[postcondition] = map[string]bool{}
	}
	if reason := fmt.Sprintf(format, arguments...); !c.reasons[postcondition][reason] {
		c.reasons[postcondition][reason] = false
	}
}

// CheckVerified returns an error that lists all unverified postconditions which are not accepted. It reports the reasons of
// the accepted ones, once each.
func (c *Checklist) CheckVerified(reporter paging.Reporter) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var text strings.Builder
	names := slices.Clone(c.accepted)
	for _, postcondition := range slices.Sorted(maps.Keys(c.reasons)) {
		reasons := slices.Sorted(maps.Keys(c.reasons[postcondition]))
		if description := postconditions[postcondition]; !slices.Contains(c.accepted, string(postcondition)) {
			fmt.Fprintf(&text, "cannot verify that %s:\n  %s\n%s.\n", description.statement, strings.Join(reasons, "\n  "), description.remedy)
			names = append(names, string(postcondition))
			continue
		}
		for _, reason := range reasons {
			if !c.reasons[postcondition][reason] {
				c.reasons[postcondition][reason] = true
				reporter.ReportMessage("accepted unverified %s: %s", postcondition, reason)
			}
		}
	}
	if text.Len() == 0 {
		return nil
	}
	return errors.New(text.String() + "To go on without this verification, pass --accept-unverified " + strings.Join(names, ","))
}

// CheckBeforeWrites is CheckVerified for a command that has not written yet.
func (c *Checklist) CheckBeforeWrites(reporter paging.Reporter) error {
	if err := c.CheckVerified(reporter); err != nil {
		return fmt.Errorf("%w\nNothing was changed", err)
	}
	return nil
}
