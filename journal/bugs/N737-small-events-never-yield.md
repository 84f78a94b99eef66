# N737: slow readers of small objects still block all new watches of their type

**Found by** a model tester of the API tier's fixes, at 832e59b3. **State:** fixed. It is a case that the fix of N733 missed.

- **Promise:** AS2, P8, and one client must not delay others.
- **Steps** (`small-events-never-yield.py`): as in N733, but with 12,000 ConfigMaps of 500 bytes.
- **Result:** the other user's watch has status 200 and no event for 66 s, in 2 of 2 runs. With 5 slow readers, and with kube-apiserver 1.37, it waits 0.2 s.
- **Cause:** `blockedTurnTime` grows only when one call of `waitForClient` lasts 250 ms. With small events each call is shorter, so `shouldYieldTurn` is never true.
- **Fix:** The turn counts the duration of all writes. The new watch then took 0.2 s.
- **Test:** `TestSlowReadersYieldTheirTurns`.
