# N780: refusals cost an overloaded gateway its goodput

**Found by** `scripts/measure_overload.py gateway`, after the fix of [J19](J19-overload-leaves-backlog.md). **State:** open.

- **How it shows:** a gateway on one CPU completes 63 to 80% of its capacity at twice that load, and 42 to 56% at four times. When the calls stayed in its sockets, it completed over 100%, with a p99 of 9 s.
- **Cause:** a refusal costs up to a tenth of an answer, and lists are not refused. From about four times the capacity, a backlog forms in the sockets again.
- **Attempts:** see [the refusal of an overload](../overload-refusal.md#what-failed).
- **Test:** only the script shows it, because it depends on CPU time.
