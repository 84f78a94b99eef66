# F3: a replay reads values for replies that nobody awaits

**Found by** a model tester of requests. **State:** fixed.

- **How it showed:** after 1,500 creates of an existing 1 MB Secret, all three replicas reached three times their memory limit at each start.
- **Cause:** each failed compare read the stored value for its reply, also on followers and in a replay. A batch kept the results of up to 2 MiB of
  entries, which are thousands of such writes. Values of at most 32 KiB were not counted at all.
- **Fix:** only a leader reads values for replies. All previous values, also those of events, now count against three limits: 4 MiB of small and
  4 MiB of large ones for an entry, 2 MiB at which a batch ends, and 16 MiB for all batches of a node. Beyond them a client retries
  ([F4](F4-previous-values-exceed-memory.md)), and a feed reads the events from history.
- **Format:** unchanged. The limits affect only results, never the stored state, so old logs replay within them.
- **Cost:** a round whose previous values exceed a limit takes more rounds. Not measured.
- **Tests:** `TestReplayReadsNoValuesForReplies` in `internal/replica`; `TestReplayEndsABatchAtTheSizeOfItsResults` and
  `TestResultsOfAllGroupsShareOneLimit` in `internal/raftgroup`.
