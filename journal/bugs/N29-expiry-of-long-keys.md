# The expiry of many long keys exceeded the memory limit

**Found by** a model tester of clients.

**Symptom.** When 65,000 keys of 4 KB expired in one second, a node reached 342 MiB at a limit of 256.

**Cause.** A listing of overdue keys, and so the deletes in flight, were bounded only by their number.

**Fix.** A listing also ends once its keys have 1 MiB beyond 128 bytes each. Writes of long keys raise that, to at most 8 MiB, so that expiry keeps pace with them.
The reproduction's highest peak is now 203 MiB, which its writes had already reached.

**Cost.** Keys of up to 128 bytes are unaffected. The reproduction's expiry took 53 s, against the tester's 51 and 79 s. Why it takes so much longer than the control's 4 s was not traced.

**Test.** `TestMassExpiryOfLongKeysHoldsFewAtATime`.
