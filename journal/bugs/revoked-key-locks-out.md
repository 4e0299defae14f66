# revoked-key-locks-out

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** A revoked key held 64 connections to each replica, and its replacement could make none.
- **Cause:** Places and tokens were counted by name, before any look at revocation. A connection that never began HTTP/2 was never dropped.
- **Fix:** A revoked certificate is denied before it spends anything. Its new connections count as a stranger's and last 2 s, so that it is told why. Its open ones are closed within 3 s. A silent connection is closed after 10 s.
- **Cost:** A revoked certificate can no longer call `ListRevocations`.
- **Test:** `a_revoked_key_keeps_no_connection_from_its_replacement` in `crates/protocol/tests/hoarding.rs`. The Rust test failed with the fix taken out.
