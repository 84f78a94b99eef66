# E27: a list in a version other than the stored one times out

**Found by** a model tester, on 495467d5. **State:** fixed.

- **How it showed:** a list of 1 of 6,000 custom resources got 504 after 60 s, with a conversion webhook of 10 ms.
- **Cause:** a webhook may change labels, so all objects pass the hint. Upstream's store converts them in series.
- **Fix:** an interceptor converts each response 16 at a time, and drops what the selector rejects. Upstream's store then takes the results. With a limit, a page ends after 20 s
  or a third of its timeout. The list now takes 5.6 s.
- **Rejected:** replacing the stored value by the converted one, whose second decoding would add the defaults of the served version.
- **Cost:** all lists of custom resources use the shared connection, and parse the top level of each value once more. Encrypted ones are decrypted twice.
- **Tests:** `TestSharedServerConvertsListsConcurrently`, `TestSlowConversionEndsAPageBeforeTheTimeout`.
