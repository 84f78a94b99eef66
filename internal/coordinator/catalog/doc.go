// Package catalog replicates the cluster's metadata and keeps a copy of it on every node.
//
// Coordinators run the Raft group domain.CatalogShard, whose state machine is package catalogstate.
//
// Every node has one Client. It founds or joins the cluster, registers the node, follows the state
// through long polls, sends heartbeats and executes commands. On a coordinator it also runs the
// sequencer member, and on the catalog leader the epoch changes and the compaction timeline.
//
// Unless stated otherwise, everything in this package belongs to the node's event loop.
package catalog
