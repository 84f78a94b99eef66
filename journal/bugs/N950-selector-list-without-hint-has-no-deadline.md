# N950: a selector list without a hint never gets a short page

**Found by** a model, by reading. **State:** fixed.

- **Effect:** on kshard-apiserver, a paged list of a built-in type whose selector the store cannot read, such as an event's `source`, read on until its timeout. The manual promises a short page after 20 s.
- **Cause:** only lists with a hint, and those of custom resources, had a deadline.
- **Fix:** so does each list with a selector and a limit.
- **Test:** `TestPagedListWithASelectorButNoHintHasADeadline`. Real processes were not run.
