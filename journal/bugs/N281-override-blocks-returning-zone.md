# N281: an override takes the read quorum from a returning zone

**Found by** a model tester of the membership fixes. **State:** fixed. It was a regression of the fix of N171.

- **How it showed:** one of three zones lost power for 90 s, and returned when another failed. No put succeeded in 45 s. The longest stall of `override-blocks-returning-zone.py` is now 2.1 s (one run).
- **Cause:** the absent coordinator's list of three domains was overridden with the two running ones, whose read quorum needs both.
- **Fix:** a list that lacks silent nodes needs three domains to become an override. Two suffice if the owner's presumed list has a removed node, so that N171 stays fixed beside a dead storage node.
- **Cost, by reasoning:** a coordinator that has started after the removal does not know the former list. With only two answering domains of three or more, it proposes no override until a third answers.
- **Test:** `override_proposer_test.go` in `internal/raftgroup`. `TestOverrideKeepsTheReadQuorumOfAReturningZone` fails without the fix.
- **Later:** this rule caused N342 and missed N343. [Their fix](N342-coordinator-waits-for-dead-witnesses.md) replaces it.
