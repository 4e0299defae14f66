# returning-replica-revives-dead-area

State: fixed. Rank 2.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A replica came back from a cut, and a dead area was "heard again" and scheduled on its summary.
- **Cause:** Its notes had no age, and a paused one read old heartbeats from its sockets.
- **Fix:** A replica that has not been asked for 5 s drops its notes, and takes none for a second.
- **Cost:** After an outage, the count resumes a second later.
- **Test:** `a_returning_replica_revives_no_dead_area` in `crates/simulation/tests/scenarios/roll.rs`. The tester's script failed on `7cef2689`. The Rust test was written with the fix, and was not seen to fail.
