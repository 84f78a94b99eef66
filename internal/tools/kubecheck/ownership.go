package kubecheck

import (
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/rovana-cloud/kshard/internal/base/kubeobject"
)

// UIDHash stands for a UID in a sixth of its memory.
type UIDHash uint64

// HashUID returns the UIDHash of uid.
func HashUID(uid string) UIDHash { return UIDHash(xxhash.Sum64String(uid)) }

// Dependent is an object with owner references.
type Dependent struct {
	Key    string
	Owners []UIDHash
}

// HasOwnerIn reports whether uids has one of the owners.
func (d Dependent) HasOwnerIn(uids map[UIDHash]bool) bool {
	return slices.ContainsFunc(d.Owners, func(owner UIDHash) bool { return uids[owner] })
}

// OwnershipGraph finds the objects that the garbage collector deletes. It is not safe for concurrent use.
type OwnershipGraph struct {
	PresentUIDs map[UIDHash]bool
	dependents  []Dependent
}

// NewOwnershipGraph returns an empty graph.
func NewOwnershipGraph() *OwnershipGraph { return &OwnershipGraph{PresentUIDs: map[UIDHash]bool{}} }

// AddOwner records that the object uid exists.
func (g *OwnershipGraph) AddOwner(uid string) { g.PresentUIDs[HashUID(uid)] = true }

// AddDependent records the owner references of an object that is not being deleted.
func (g *OwnershipGraph) AddDependent(key string, metadata *kubeobject.Object) {
	var added Dependent
	for _, uid := range metadata.OwnerUIDs {
		added.Owners = append(added.Owners, HashUID(uid))
	}
	if len(added.Owners) > 0 && !metadata.HasDeletionTimestamp && !added.HasOwnerIn(g.PresentUIDs) {
		added.Key = strings.Clone(key) // key may share the memory of a page.
		g.dependents = append(g.dependents, added)
	}
}

// ListOrphans returns the dependents whose owners are all absent, in key order.
func (g *OwnershipGraph) ListOrphans() []Dependent {
	g.dependents = slices.DeleteFunc(g.dependents, func(d Dependent) bool { return d.HasOwnerIn(g.PresentUIDs) })
	slices.SortFunc(g.dependents, func(a, b Dependent) int { return strings.Compare(a.Key, b.Key) })
	return g.dependents
}
