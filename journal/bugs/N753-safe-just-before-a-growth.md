# N753: status calls a zone safe just before the catalog grows

**Found by** a model tester of the fix of [E38](E38-spare-coordinator-votes.md). **State:** fixed for a stop within 4 s.

- **How it showed:** coordinators 1, 2 and 3 vote in zones a, b and c. Spare 8 in zone b has crashed once, so spare 7 in zone a waits for the end of that penalty.
  `status --wait-until-safe --zone a` succeeds until that end. Zone a got SIGTERM 1.5 s after the last success in one run, and 2.5 s in another.
  The catalog then had the voters 1, 2, 3 and 7, and neither a write for 20 s nor status succeeded. Without the crash, five vote and writes continue.
- **Cause:** `IsCatalogChangePending` plans with the spares that are usable now, so it misses a growth that the end of a penalty starts.
  By reading, the same holds for a spare that is slow, low on space or has stalled recently.
- **Window:** the stop must fall between the two additions, which were 2 to 3 s apart. The status may be arbitrarily older.
- **Related:** in the first run, status then said that a majority of the coordinators 1, 2 and 3 answers, because node 7 voted but was no witness yet.
- **Fix:** whatever makes a change of the voters due, its first step follows only after five plans, about 4 s, in which status has allowed no stop.
- **Limit:** an answer of status describes its own time. A stop that comes over 4 s later can meet the four voters, which no growth by single steps avoids. The tester showed that with delays of 5.5 and 6 s.
  The cluster serves again once the zone returns.
- **Rejected by reasoning:** an unsafe zone throughout a spare's penalty would block restarts for up to an hour, and a slow spare would block them for good.
- **Cost:** after a drain of one of five, the catalog has four voters for that long.
- **Tests:** `TestGrowthStartsSecondsAfterStatusHasLastAllowedAStop`. `TestKnownIssueGrowthToFiveVotersDependsOnOneZone` is the expected failure.
