# N814: a replica's list buffer retains pages that it is no longer charged for

**Found by** a model's review of the code. **State:** fixed. Only the test has shown it.

- **Cause:** `discardKeysBefore` released the charge and shortened the slice, whose array still referred to the values.
- **Fix:** discarded keys stay charged until they are the majority. The buffer then copies the others.
- **Cost:** a buffer's charge can be about twice its remaining keys, so fewer lists may be read ahead.
- **Test:** `TestListBufferIsChargedForTheValuesThatItRetains` in `internal/replica`.
