# T6: the simulation forgot a rolled-back candidate's vote

Found by the project's review of weakened tests. Since c012b0a, the check of one vote per term released a candidate whose disk had lost writes.

**Cause.** The product did let such a candidate vote again, since no other node had to know of its term.

**Fix.** The exception is deleted. A vote request now waits until [its mark is attested](J1-volume-snapshot.md), so a disk that has lost it fails its check. That costs an election one round to the witnesses.

**Tests.** `TestDiskThatLosesAVoteIsRefused`, and the hazard `vote-without-attestation`.
