# N254: a command with a prefix that is not UTF-8 acted on other keys

**Found by** a model tester of the operator's commands, as a lead. **State:** fixed.

- **How it showed:** by reading, `move`, `split` and `rule` accepted such a prefix.
- **Cause:** the request's JSON has U+FFFD in place of each invalid byte, so the controller's check saw valid text.
- **Fix:** the client refuses any admin call in which the encoder has replaced a byte.
- **Cost:** none.
- **Test:** `TestCallWithInvalidUTF8IsRefused` (base/admin), which fails without the fix.
