// Package raftstore owns the data directory of a node: the shared log, the manifest and the databases.
//
// Everything added to the log within one event is written atomically, and callbacks run in order once it is durable.
// A write of the manifest commits a database. A database that has recorded damage completes no further work.
//
// A Store belongs to the event loop. Work on a Database runs in the background, through UseDatabase or AwaitDatabase.
package raftstore
