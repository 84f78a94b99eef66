package admin

import (
	"fmt"
	"regexp"
	"strings"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

// The methods for indexes, with their request and reply bodies.
const (
	MethodAddIndex    = "index.add"    // IndexRequest, Goal
	MethodRemoveIndex = "index.remove" // IndexRequest, the domain.Index that was removed, or null
	MethodListIndexes = "index.list"   // none, []Index
)

// maxIndexNameBytes is the length of the longest label key.
const maxIndexNameBytes = 317

var labelKeyPattern = regexp.MustCompile(`^([a-z0-9]([-a-z0-9.]*[a-z0-9])?/)?[A-Za-z0-9]([-A-Za-z0-9_.]{0,61}[A-Za-z0-9])?$`)

// IndexRequest names an index. Exactly one of Label and Field is set.
type IndexRequest struct {
	// Resource is a Target.Name that covers one type.
	Resource string `json:"resource"`
	Label    string `json:"label,omitempty"`
	Field    string `json:"field,omitempty"`
}

// ResolveIndex returns an error unless shards can keep the index.
func (r IndexRequest) ResolveIndex(layout keyspace.Layout) (domain.Index, error) {
	prefix, err := Target{Name: r.Resource}.ResolvePrefix(layout)
	index := domain.Index{Prefix: prefix, IsLabel: r.Label != "", Name: r.Label + r.Field}
	resource := GetResourceName(layout.GetTypeName(prefix))
	switch plural, group, _ := strings.Cut(resource, "."); {
	case err != nil:
		return index, err
	case (r.Label == "") == (r.Field == ""):
		return index, fmt.Errorf("an index of %q needs either --label or --field", r.Resource)
	case layout.ParseScope(prefix).Type != prefix:
		return index, fmt.Errorf("%q is not the prefix of one type; name a resource, such as pods or sandboxes.example.com", prefix)
	case len(index.Name) > maxIndexNameBytes:
		return index, fmt.Errorf("--%s has %d bytes, the limit is %d", index.GetKind(), len(index.Name), maxIndexNameBytes)
	case index.IsLabel && !labelKeyPattern.MatchString(r.Label):
		return index, fmt.Errorf("--label %q is not the key of a label, such as app or app.kubernetes.io/name", r.Label)
	case !index.GetAttribute().IsReadable(group, plural):
		return index, fmt.Errorf("shards cannot read the field %q of %q; docs/etcd-api.md lists the fields that they can", r.Field, resource)
	}
	return index, nil
}

// Index is an element of the output of `kshard index list --output json`.
type Index struct {
	domain.Index
	// Resource is the name of the type under Prefix.
	Resource  string `json:"resource"`
	IsDefault bool   `json:"is_default"`
	// IncompleteShards own keys of the type, and have not reported a complete index. They scan instead.
	IncompleteShards []domain.ShardID `json:"incomplete_shards,omitempty"`
	// RemainingKeyCount is the number of keys that those shards have reported as not yet indexed.
	RemainingKeyCount int64 `json:"remaining_keys,omitempty"`
	IsComplete        bool  `json:"is_complete"`
}

// DescribeState returns "complete", or the progress of the backfill.
func (x Index) DescribeState() string {
	if x.IsComplete {
		return "complete"
	}
	return fmt.Sprintf("building on shards %v, %d keys remain", x.IncompleteShards, x.RemainingKeyCount)
}
