// Package catalogstate is the state machine of the catalog: the Commands that change a cluster.State, their
// preconditions, and the Store that applies them from a log.
//
// Everything in it is deterministic, and uses no clock, network or event loop. A state is stored and transferred as
// Records, one for each node, shard, route and so on, so that a change costs its own size rather than that of the cluster.
package catalogstate
