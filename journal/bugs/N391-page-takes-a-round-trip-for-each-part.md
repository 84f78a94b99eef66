# N391: a page takes one round trip for each part that it spans

**Found by** [a model tester of the history record](../testers/history-record.md). **State:** open. v0.4.0 has it too.

- **How it showed:** a page of 500 Pods in 400 parts took 17.5 s on a gateway that was 40 ms from all other nodes.
- **Cause:** `listReader.readKeys` counts the parts in parallel, but reads them one at a time. Segments read ahead only within the first part.
- **Why it is open:** no fix was attempted. Segments of several parts would change how a list orders its keys, follows splits and reserves memory, and no time remained to test that.
- **Test:** `TestKnownIssuePageTakesOneRoundTripForEachPart` in `internal/gateway` is expected to fail.
