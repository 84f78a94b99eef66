# D36, D37: an overload collapses

**Found by** [a run at four times the reference load](../retry-storm.md), and by [a model tester](../testers/lists-pacing-and-quorums.md). **State:** partly fixed.

- **How it shows:** `scripts/measure_overload.py storage --server-flags='--cache-size 4MiB'` completed 17 to 27% of the capacity, had unknown outcomes, and did not recover.
- **Cause:** the window of writes had a minimum of 1,024 and missed the delay of a copied call, and only a lack of memory refused a request.
- **Fix:** [the queues refuse the excess, and the window follows the whole latency](../overload-refusal.md). The same script [completes 47 to 78%](../overload-refusal.md#where-the-missing-goodput-goes), because writes take the CPU time of reads.
- **Open:** on 25960d19 it completed 56% at twice and 47% at four times the capacity. The script still fails, on its goodput of 90%, on its slowest refusal, and in two runs of three on its recovery. `TestKnownIssueFirstRefusalsOfAnOverloadAreLate` shows late refusals.
- **Tests:** `TestOverloadKeepsTheRateOfSuccessesAndIsRefusedPromptly` in `internal/net/shardclient`, and `TestOverloadOfReadsKeepsTheRateOfAnswersAndIsRefusedPromptly` in `internal/gateway`.
