// Package snapshot copies the database of one replica to another.
//
// The recipient pulls checksummed chunks of one view into a new database, after reserving its disk space.
// The copy has no effect until the caller records it in the manifest. Sender and Fetcher belong to the event loop.
package snapshot
