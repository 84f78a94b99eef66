# N1020: a range delete through a distant gateway is aborted

**Found by** further seeds of `TestRangeDeletionSucceedsOverSlowLinks`, whose gateway has a round trip of 1.2 s. **State:** partly fixed.

The call fails with `Unavailable`, and says that it has deleted no key. This is a regression of the fix of [D44](range-delete-on-a-slow-gateway.md).
v0.6.0 allowed that gateway 24 s for its decision. The controller now allows 7 s, or 3 s after an election, because all other gateways hold the range meanwhile.

| Program | Failed seeds |
|---|---|
| v0.6.0 | 0 of 96; four more did not finish the test's setup |
| With the fix of D44 | 12 of 100 |
| With this fix too | 3 of 100 |

- **Cause:** the limit assumes three round trips. The decision needs at least four: one for the two catalog commands, one for the fences, and two for `AllocateBarrier`.
  The barrier's first step also waited for the gateway's running allocation, and for a relay whose timeout is below that round trip. It took up to 3.6 s instead of 1.2 s.
- **Fix:** that step goes directly to the members, as the second step does. `TestBarrierOfADistantClientTakesTwoRoundTrips` (sequencer) fails without it.
- **Open:** the limit leaves no time for a lost fence, which is repeated after four round trips (seed 13), or for an election of the catalog (seed 7). Seed 67 was not traced.
  By that count, a round trip above 1.75 s never succeeds. A longer limit would bring D44 back. The controller would have to decide by itself, which D44's file describes.
- **Workaround:** repeat the call, or use a gateway near the other nodes.
- **Test:** `TestKnownIssueLostMessageAbortsARangeDeletionOverSlowLinks` (simulation) is the expected failure. Real processes were not measured.
