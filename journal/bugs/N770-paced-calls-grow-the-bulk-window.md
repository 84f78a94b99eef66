# N770: paced calls let the bulk window grow to its maximum

**Found by** [the storm on separate machines](../full-size-runs.md), in 1898de60. **State:** fixed.

- **How it showed:** the window of five gateways grew from 4 MiB to 1 GiB, so it no longer protected their links.
- **Cause:** while calls waited for tokens, the window reported itself as fully used. A limit may grow to twice its use.
- **Fix:** it reports just over its minimum, which suffices to keep the baseline from rising.
- **Test:** `TestPagesArePacedWhileReadsAreDelayed`.
