# last-quarter-kills-all

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** In the last quarter of the reserve, every replica exited at its next snapshot.
- **Cause:** Pages of history were saved as schedules are, and their refusal was fatal to Raft.
- **Fix:** Pages may use the whole reserve. A snapshot whose pages can't be saved waits, which the simulation's failed syncs showed to be needed too.
- **Cost:** None.
- **Test:** `gates_still_close_in_the_last_quarter_of_the_reserve` in `crates/simulation/tests/scenarios/damage.rs`, seen to fail without the fix.
