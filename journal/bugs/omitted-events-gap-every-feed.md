# Large deletes gave every feed of a replica a gap

**Found by** a model tester of watches, as a lead.

**Symptom.** With 50,000 unrelated watches, eight concurrent deletes of 1 MB objects a second caused 20,000 history reads a second, and deliveries took 2.5 s.

**Cause.** An entry whose previous values are too large has no events, and the replica then skipped it in all feeds.

**Fix.** The result of such an entry names its keys, and only their feeds get the gap.

**Cost.** Not measured. A wide feed that contains one of the keys still passes the gap to all its topics.

**Test.** `TestOmittedEventsLeaveAGapOnlyInTheFeedsOfTheirKeys`.
