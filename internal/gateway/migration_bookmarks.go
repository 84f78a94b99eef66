package gateway

import (
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

// migrationType follows the key prefix in the keys of StorageVersionMigration objects.
const migrationType = "/storageversionmigrations/"

// checkMigrations sends the bookmarks that a StorageVersionMigration waits for. Its controller stores the revision of a
// list in the object, and starts once an informer of the whole migrated type has reached that revision. The object's
// mod revision is higher, so its value, which may be encrypted, is not needed.
func (g *Gateway) checkMigrations() {
	if g.migrationList != nil || !g.watches.HasUnnotifiedTypeWatch() {
		return
	}
	var revision domain.Revision
	request := ListRequest{Span: keyspace.NewPrefixSpan(g.getState().GetLayout().Prefix + migrationType), IsKeysOnly: true, IsStream: true}
	g.migrationList = g.StartList(request, func(chunk *Chunk, err error) {
		list := g.migrationList
		if err == nil {
			for index := range chunk.KeyValues {
				revision = max(revision, chunk.KeyValues[index].ModRevision)
			}
			if !chunk.IsLast {
				g.loop.Defer(list.Acknowledge)
				return
			}
		}
		g.loop.Defer(func() {
			list.Close()
			g.migrationList = nil
			g.watches.SendTypeBookmarks(revision)
		})
	})
}
