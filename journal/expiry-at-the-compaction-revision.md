# A watch whose first event is at the compaction revision

## Problem

`RunTestWatchFromZero`, in the Kubernetes storage suite, updates an object at revision C, compacts at C, and requires a
watch from the object's previous revision to fail. kshard served that watch exactly: it keeps the event at C with its
previous value, and expires by range only if a change in the range was discarded. It was the suite's only failure.

## Options

1. Declare an exception. Only the three functions that assume dense revisions may have one.
2. Compact one revision later in the test's hook. That passes the test by changing what it tests.
3. Expire every `prev_kv` watch whose first event is an update at C. This was committed first. The simulation failed within
   seeds 2, 38 and 49: a watch that starts exactly at C must not expire.
4. The same, only for a watch that starts below C, where etcd expires it too.

## Decision

Option 4. The test's watch starts at the previous revision plus one, which could equal C if two sequencer members were
chosen in turn. Members therefore leave a gap of at least one after their counter.

The cost is a needless relist for a quiet watch whose only change happens to have exactly the compaction revision. Of the
whole store's watches, only those on that one key's ranges can be affected by a compaction.
