# N62c: a coordinator's reboot during a zone outage stops the cluster

**Found by** [a model tester of the witness protocol](../testers/witness-fixes.md), as W5. **State:** fixed.

- **How it showed:** the zone with two of four storage nodes was down, and a coordinator restarted without its boot record. No put succeeded in 45 s.
- **Cause:** its start needed more than half of the other storage nodes.
- **Fix:** a restarted machine needs all failure domains but one.
- **Cost:** see [N62](N62-majority-needs-other-nodes.md).
- **Test:** the case "a zone is down and a voter reboots" of `TestMajorityElectsALeaderWithoutOtherNodes` in `internal/raftgroup`.
