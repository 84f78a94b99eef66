# N523: behind nginx, one client's stalled upload or invalid key failed the calls of all clients

- **Found by:** a model tester of API servers.
- **How it showed:** after two such calls, every put of another client got status 502 for 10 s.
- **Cause:** nginx counts a reset without headers, and trailers above 4 KiB, as failures of the gateway. A stalled upload got such a reset, and an error could quote a key of 4 KB.
- **Fix:** a stalled upload gets `ResourceExhausted` in trailers. A status message has at most 1,200 bytes, which percent-encoding can triple.
- **Cost:** an error that quotes a long key loses its end sooner.
- **Tests:** `TestStalledUploadGetsAStatus` and `TestTrailersFitTheDefaultBufferOfNginx` (grpcserver). Scripts: `apiserver-clients/stalled-upload-stops-all-clients` and `long-error-stops-all-clients`.
