package transfer

import (
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/rovana-cloud/kshard/internal/base/kubeobject"
)

// uidHash stands for a UID in a sixth of its memory.
type uidHash uint64

func hashUID(uid string) uidHash { return uidHash(xxhash.Sum64String(uid)) }

// dependent is an object with owner references.
type dependent struct {
	key    string
	owners []uidHash
}

func (d dependent) hasOwnerIn(uids map[uidHash]bool) bool {
	return slices.ContainsFunc(d.owners, func(owner uidHash) bool { return uids[owner] })
}

// ownershipGraph finds the objects that the garbage collector deletes. It is not safe for concurrent use.
type ownershipGraph struct {
	presentUIDs map[uidHash]bool
	dependents  []dependent
}

func newOwnershipGraph() *ownershipGraph { return &ownershipGraph{presentUIDs: map[uidHash]bool{}} }

func (g *ownershipGraph) addOwner(uid string) { g.presentUIDs[hashUID(uid)] = true }

func (g *ownershipGraph) addDependent(key string, metadata *kubeobject.Object) {
	var added dependent
	for _, uid := range metadata.OwnerUIDs {
		added.owners = append(added.owners, hashUID(uid))
	}
	if len(added.owners) > 0 && !metadata.HasDeletionTimestamp && !added.hasOwnerIn(g.presentUIDs) {
		added.key = strings.Clone(key) // key may share the memory of a page.
		g.dependents = append(g.dependents, added)
	}
}

// listOrphans returns the dependents whose owners are all absent, in key order.
func (g *ownershipGraph) listOrphans() []dependent {
	g.dependents = slices.DeleteFunc(g.dependents, func(d dependent) bool { return d.hasOwnerIn(g.presentUIDs) })
	slices.SortFunc(g.dependents, func(a, b dependent) int { return strings.Compare(a.key, b.key) })
	return g.dependents
}
