# N600: two new message fields were encoded in the released format 6

**Found by** a model that read the changes after v0.6.0. **State:** fixed before any release.

- **How it showed:** by reading. The golden bytes of `raftMessage` in format 6 had changed, and `followerReads` had new ones. A node of v0.6.0 and an upgraded one would have disagreed on each Raft message. No mixed cluster was run on that build.
- **Cause:** the fields were added while format 6 was unreleased, and 495467d5 was released after that.
- **Fix:** `IsCatchingUp` and `FeedBytes` need format 7, and `codec.ReleasedVersion` is 6, so `TestFormats` refuses a further change.
- **Cost:** until format 7 is active, a leader does not know that a follower is catching up, and the balancer omits the feeds of followers, as in v0.6.0.
- **Tests:** `TestRollingUpgradeUnderLoad` and `TestMixedClusterSurvivesTheKillOfAnyNode` also run with v0.6.0. An eighth of the simulation's seeds start in format 6.
