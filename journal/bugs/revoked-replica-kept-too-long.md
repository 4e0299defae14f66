# revoked-replica-kept-too-long

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** With one other replica down, some clients still called a revoked replica after 88 s.
- **Cause:** A client asked one replica every 30 s, and a failed or lying answer used up the turn.
- **Fix:** It asks them all every 25 s. After 50 s without a call, the next waits for the answers, as the first does.
- **Cost:** One handshake for each client and replica every 25 s: 15 a second at each replica, for 380 areas.
- **Test:** `a_running_client_learns_of_a_revocation_from_the_one_replica_that_tells` in `crates/protocol/tests/revocation.rs`. The Rust test failed with the fix taken out.
