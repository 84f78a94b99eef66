# N411: a coordinator's first start on this release counts as a restart of its machine

**Found by** [a model tester of the upgrade](../testers/upgrade-procedures.md). **State:** a part of [D52](J28-outages-that-reach-healthy-nodes.md). Since v0.6.0, the upgrade from v0.4.0 stops all nodes.

- **How it showed:** of three nodes with all roles, one died while another was stopped for its upgrade. The upgraded node waited for `--accept-copied-disk`, and nothing was served.
  A cluster's only coordinator likewise waits for a removed node that its cluster file still names. The manual of v0.4.0 says to delete such a node from the file.
- **Cause:** v0.4.0 writes no boot record, so the check at the start needs a read quorum.
- **Not fixed, by reasoning:** a volume snapshot from before the upgrade, restored on a restarted machine, has the same bytes and no boot record either. A witness that was down since the snapshot
  cannot tell the two apart. Accepting one accepts the other, which loses writes, and operators often take a snapshot just before an upgrade. The upgrade steps now name both cases.
- **Test:** the case "there are none and a voter has no boot record" in `witness_quorum_test.go` of `internal/raftgroup` is the expected failure.
