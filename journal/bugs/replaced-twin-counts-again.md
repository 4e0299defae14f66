# replaced-twin-counts-again

State: fixed. Rank 1.

- **Found by:** the model check, once it restarted the others after a twin had joined.
- **How it showed:** Replica 3 is cut off, runs on, and is replaced. Both others restart, and their address for 3 leads to the old machine again. It acknowledges a write with one of them. The
  replacement knew of that process, so it doesn't exit, and can elect a leader that lacks the write. It was not shown on real processes.
- **Cause:** A start forgot the others' boots, so no one could tell the old process that it had a successor.
- **Fix:** A replica saves the others' boots too. If one that it knew to be replaced turns up as the holder of its number, it brings in the successor, and the old process exits.
  A first try merged the two saved files, and so let a rehearsal's disk oust a live replica. The save holds up no answer, so both others could still lose it by failing in the same instant as the replacement starts.
- **Cost:** Two small synced writes on each replica, for each start of any.
- **Test:** `twins_lose_nothing_though_all_the_others_restart` in `crates/registry/src/rule/model.rs`, and `a_replaced_replica_that_ran_on_never_counts_after_a_power_cut` in `crates/simulation/tests/scenarios/members.rs`, seen to fail without the fix.
