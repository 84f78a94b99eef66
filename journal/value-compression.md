# Value compression

## Problem

A value of about 3 KB crosses the network to the leader, two followers and the watching gateways, and is written to three logs and three databases. Compressing in the storage engine would repeat the work on each replica and in each compaction, and would save no network or log bytes.

## Decision

The gateway compresses a value once, on a gRPC worker, and decompresses it straight into the response buffer. Everything between sees opaque bytes. The stored form starts with a codec byte, so another codec can be added without rewriting data.

## Codecs

`go run ./experiments/value-compression HOST:PORT pods events leases clusterroles`, on values that a real kube-apiserver wrote as protobuf: 60 generated pods with managed fields and no status, 60 events, 61 leases and the 68 built-in cluster roles. Each cell is the ratio, then the microseconds to encode and to decode one value. Times are the lower of two runs on a busy shared 32-core AMD EPYC VM; the other run was up to 60% slower.

| Codec | Pods, 3,632 B | Cluster roles, 747 B | Events, 509 B | Leases, 325 B |
|---|---|---|---|---|
| **Snappy** | 2.08, 2.2, 0.6 | 1.50, 0.7, 0.2 | 1.10, 0.3, 0.06 | 1.12, 0.3, 0.05 |
| S2 | 2.11, 2.3, 0.6 | 1.50, 0.9, 0.3 | 1.10, 0.3, 0.06 | 1.12, 0.3, 0.05 |
| MinLZ, fastest | 2.12, 2.1, 0.6 | 1.42, 0.8, 0.2 | 1.00, 0.1, 0.02 | 1.10, 0.2, 0.04 |
| zstd, fastest | 2.50, 17.8, 4.6 | 1.69, 11.6, 3.6 | 1.27, 6.8, 3.2 | 1.15, 5.8, 2.8 |

An earlier run also had S2's "better" mode: 2.15 on pods, for 8.2 µs.

- zstd stores pods in 17% fewer bytes, but decodes 8 times slower. There are six reads to a write, and 4.6 µs is about the whole user-space cost of a point read in the front end.
- The three fast codecs are equal within the noise. The first version used S2, until the linter showed that its encoder is deprecated. Snappy's format is frozen and has many implementations, which matters more for stored data than 1% of size.

## When not to compress

A value is stored as is if it is under 128 bytes or would shrink by less than an eighth. Encrypted values then cost one copy to read. So do almost all events and leases: the guess that they would compress like pods was wrong, since a small object has little repetition within itself.

## Not tried

A shared dictionary of field names would probably help small objects most. It needs a dictionary that is versioned in the catalog and in backups, for types that hold few of the bytes.
