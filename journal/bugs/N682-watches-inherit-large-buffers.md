# N682: idle watches accumulate the encoder buffers of large responses

**Found by** the model that fixed E24. **State:** fixed.

- **How it showed:** with the budget of [E24](E24-starting-informers-exhaust-memory.md), 1,000 protobuf informers of four Secrets of 900 KB still took 5,790 MiB.
- **Cause:** upstream's handler takes a buffer from a pool and keeps it until the watch ends. Each resumed watch took the buffer that its predecessor had just returned.
- **Fix:** a new watch first replaces the pool's next buffer by an empty one. That case then took 1,085 MiB, and 876 MiB with the later changes.
- **Test:** `TestNewWatchGetsNoUsedAllocator`.
