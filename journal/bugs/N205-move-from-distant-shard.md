# N205: a move from a distant shard never ends

**Found by** [a model tester of the promise record](../testers/core-record.md). **State:** fixed.

- **How it showed:** a move of one key from a shard that is 1.1 s away never began its fence, and was aborted three times in 120 s.
- **Cause:** the destination's allowed lag stopped at 1 s, below the round trip to the source.
- **Fix:** the allowed lag can rise above the lowest lag seen, and rises faster for a distant source. The script then moved its key in 25 s (one run).
- **Cost:** a destination whose lag never falls below 3 s is fenced at up to 3.75 s.
- **Test:** `TestIdleKeysMoveFromADistantShard` fails without the fix.
