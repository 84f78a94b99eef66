# N810: TLS connections keep the buffer of their largest read

**Found by** a model developer, in the control of [N217](N217-uncharged-connection-state.md)'s script. **State:** fixed.

- **How it showed:** 4,000 TLS connections that had each sent 48 KiB in complete frames took a gateway of 256 MiB to 265. It now reaches 146 (one run each).
- **Cause:** the input buffer of crypto/tls grows to several records, never shrinks, and was not charged.
- **Fix:** a session borrows its worker's buffer for each read, and keeps only an incomplete record.
- **Cost:** the code reaches three private fields of `tls.Conn` by reflection. If a Go release renames them, TLS still works and the test fails.
  In three alternating pairs, the gateway's CPU for a put of 2 KB was 28.5 to 30.8 µs instead of 30.6 to 31.2, and for one of 100 KB 585 to 636 instead of 564 to 601.
- **Test:** `TestIdleTLSSessionRetainsNoBuffer` in `internal/gateway/grpcserver`.
