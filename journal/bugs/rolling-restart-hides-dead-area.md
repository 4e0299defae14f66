# rolling-restart-hides-dead-area

State: fixed. Rank 2.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** Replicas were restarted 40 s apart. An area was scheduled on its summary 150 s after its death.
- **Cause:** Each new vote, and each new leader, counted silence from nothing.
- **Fix:** [The leader tells its count to the others each second](../roll.md#across-elections), and the next goes on from it.
- **Cost:** A name for each unheard area in that call. Replicas' calls are of version 7.
- **Test:** `a_rolling_restart_hides_no_dead_area` in `crates/simulation/tests/scenarios/roll.rs`. The tester's script failed on `7cef2689`. The Rust test was written with the fix, and was not seen to fail.
