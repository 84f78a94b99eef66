# N990: a skip is recorded at the limit of the skip that has replaced it

**Found by** [a model's review](../protocol-review-19.md). **State:** fixed. No release has it.

- **Trigger:** two commands, such as a follower and `LOCATION --promote`, begin skips to different ends of the log. The second proposal applies before the gateway has answered the first.
- **How it showed:** the first command stored and verified its own, earlier state, and recorded the later limit as stored. The promotion exited with status 0, and lacked the write between the two.
- **Cause:** a gateway answers `AdvanceStandby` from its view, which may have later commands. Since [N672](N672-gap-deletes-standby.md) a skip can replace another, but the command took the reply's limit for its own.
- **Fix:** a command that finds another limit in the reply stores nothing, and starts again from the catalog's record.
- **Cost:** that command assembles the state once more.
- **Test:** `TestSkipIsNotRecordedAtTheLimitOfItsReplacement` (test/backup), which fails without the fix. It runs real processes, and its proxy puts the later record into the reply. The race was not shown with an unaltered reply.
