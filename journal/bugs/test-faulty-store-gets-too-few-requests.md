# The tests of faulty stores depend on the speed of the machine

**Found by** a developer who printed the margins of the tests of `bench/workload` on busy CPUs. **State:** fixed. It was a defect of the tests, and no run failed.

- **How it showed:** `TestRunDetectsFaultyStores` needs one violation of each rule. In 50 runs with the race detector beside other load, the lowest counts were 2 for
  lost writes, and 4 for wrong lists, wrong counts and corrupt values.
- **Cause:** the load ended after one second, however few requests had been sent, and the server injects a fault into an eighth of them. Also, the read-back
  shows a lost write only if it was the last write of its key.
- **Fix:** the load lasts at least one second and 400 transactions, the number that its rate implies. A key that has lost a write loses all later ones.
- **Cost:** on such a busy machine, the load takes 3 s in the median, and at most 11 s.
- **Test:** in about 30 runs under similar load, the lowest counts of those four rules were 20, 52, 17 and 40.
