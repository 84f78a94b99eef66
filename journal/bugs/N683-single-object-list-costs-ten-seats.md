# N683: a list of one Secret costs ten seats

**Found by** a model tester, by reading. **State:** fixed.

- **Cause:** only the watch cache measures the sizes of objects. Without it, priority and fairness assumes 1.5 MB for each.
- **Fix:** the store reports 100 KB, the size of one seat. Longer lists still reach the limit of seats.
- **Test:** `TestListOfOneObjectCostsOneSeat`.
