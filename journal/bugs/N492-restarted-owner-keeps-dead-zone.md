# N492: a restart of the absent coordinator itself keeps a dead node in its override

**Found by** [a model tester of the fixes](../testers/override-fixes.md). **State:** obsolete: v0.6.0 [replaced the storage witnesses](../coordinator-witnesses.md), and removed the tests below.

- **How it showed:** a storage node failed, and its zone's coordinator restarted after 45 s and stopped after 90 s. It returned after a second zone had failed, and waited (`restarted-owner-keeps-dead-zone.py`).
- **Cause:** each start resets the silence of the listed nodes. The owner thus still lists the dead node when it stops, and lists it again after adopting an override without it.
  The variant with a second node in that zone is a regression of the fix of [N451](N451-earlier-restart-keeps-dead-zone.md). That fix stays, since it ended five such cases.
- **Not tried:** storing the silences across restarts. That changes stored state and the selection of witnesses, in which an error loses writes. Starting the dead node ends the outage.
- **Test:** `TestKnownIssueRestartedOwnerKeepsADeadZone` in `internal/raftgroup` is the expected failure.
