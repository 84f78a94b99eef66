# N26: SETTINGS frames stall other connections

**Found by** a model tester of clients. **State:** fixed.

- **How it showed:** 100,000 changes of the initial window on a connection with 60,000 streams delayed another client's put by up to 30 s.
- **Cause:** each frame visited every stream.
- **Fix:** a frame only records the change, and the next write applies the sum. The puts now take at most 0.03 s.
- **Cost:** none.
- **Test:** `TestSettingsFramesVisitTheStreamsOncePerWrite` in `internal/gateway/grpcserver`.
