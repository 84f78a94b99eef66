# N214: canceled lists accumulated while the coordinators were down

**Found by** a model tester of client protocols, with `canceled-lists-exceed-gateway-memory` in test/reproductions/client-protocols. **State:** fixed.

- **How it showed:** a flood of canceled pages took a gateway of 256 MiB to 515.
- **Cause:** the callback of a sequencer read cannot be canceled, and retained the list. That lasted for the whole outage for a pinned page, and for 20 s for any other list.
- **Fix:** pinned pages use the cancellable reads of watches. Other lists do so while 1,024 of their reads are open. The script peaks at 91 MiB, and with `FLOOD=list` at 78 instead of 238.
- **Cost:** beyond those 1,024, a list gets no bound from the sequencer, and may wait one more round for its shard.
- **Tests:** `TestClosedPageIsNotRetainedWhileTheSequencerIsDown` and `TestFewClosedListsAreRetainedWhileTheSequencerIsDown` fail without the fix.
