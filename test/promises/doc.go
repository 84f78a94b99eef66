// Package promises records what etcd clients send and receive while the nodes of a real cluster
// fail and its spans move, and checks that history against the promises in docs/architecture.md.
// It shares no logic with kshard-bench or the simulation.
//
// Environment variables:
//
//	KSHARD_PROMISE_DURATION  minimum duration of the faults, such as 6m; by default each kind runs once
//	KSHARD_PROMISE_SEED      seed of the requests and of the order of the faults; default 1
//	KSHARD_PROMISE_SHARDS    number of shards; default 3; 64 or more use sequencer relays
//	KSHARD_PROMISE_FAULT     inject only the faults whose name contains this, such as "slow links"
//	KSHARD_PROMISE_KEYS      number of rarely used keys; default 1000; 100000 prolong the load of a cache
//	KSHARD_PROMISE_CLIENTS   number of clients of those keys; default 1; about 200 turn the tick on
//	KSHARD_PROMISE_MAX_STALL longest stall during or after a fault; default 10s
//	KSHARD_PROMISE_FLAGS     flags of `kshard dev`, such as "--memory-limit 256MiB --cache-size 2MiB"
//
// The faults in extendedOperatorErrors run only with KSHARD_PROMISE_DURATION or KSHARD_PROMISE_FAULT.
//
// For TestPromisesHoldUnderOperatorErrors only, whose node logs the flag -artifacts keeps:
//
//	KSHARD_PROMISE_LAYOUT     roles of the nodes: combined (the default), combined-5, production or separate
package promises
