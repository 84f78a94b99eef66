# T2: CI ran `TestHeavyClientsHarmNoOther` alone

**Found by** a review of the project's history.

- **How it showed:** the test failed beside other load, so 374fafd gave it the whole machine. That hid [J18](J18-flood-delays-its-own-client.md).
- **Cause:** its 13,000 callers starved the ordinary client of CPU time in their shared process.
- **Fix:** CI runs it beside the other jobs again. Callers with their own connections run in a child process.
- **Test:** the test itself. [Its reviewer](../replaced-tests.md) judged the second process a weakening, so `TestHeavyClientsHarmNoOtherInTheirProcess` kept the former arrangement.
  It accepts a timeout, which depends on the Go scheduler of the client's process. The flag `-single-process` runs that arrangement and accepts none.
