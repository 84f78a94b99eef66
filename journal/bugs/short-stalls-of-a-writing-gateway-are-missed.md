# A gateway without reads missed its own short stalls

**Found by** `TestRepeatedFaultDoesLessHarmEachTime`, after another change had shifted its schedule.

- **How it showed:** a gateway that was cut off for every other second withdrew after six stalls instead of four. In 4 of 20 seeds it needed more than four.
- **Cause:** it measured a stall only from its next check of the sequencer, which has a period of 1 s.
- **Fix:** a link that becomes late causes a check, and the stall counts from the start of that link's silence. All of 60 seeds then withdraw after four stalls.
- **Wrong first:** with the check alone, 16 of 60 seeds needed five.
- **Cost:** at most one more sequencer read a second for each gateway.
- **Test:** `TestShortStallsOfAGatewayCountInEveryPhaseOfItsChecks` fails without the fix.
