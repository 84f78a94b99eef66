# A replay that began during an outage got no bookmarks

**Found by** a model tester of the fixes for watches.

**Symptom.** A watch resumed while its shard was paused for longer than `bookmark_interval`. Its replay of 14 s had no bookmark.

**Cause.** Before a feed's first update a topic has no gap, so J30's fix took the watch for live and stopped its timer.

**Fix.** A watch below its creation revision is replaying until its topic is known to be current. The reproduction gets 5 bookmarks in 18.4 s.
A replay whose `NOPUT` or `NODELETE` filter discards all events, a lead of the same tester, now gets a bookmark whenever it has advanced.

**Cost.** None known.

**Test.** `TestReplayThatStartsDuringAnOutageGetsBookmarks` fails without the fix.
