# replaced-twin-counts-again

State: fixed. Rank 1.

- **Found by:** the model check, once it restarted the others after a twin had joined.
- **How it showed:** Replica 3 is cut off, runs on, and is replaced. Both others restart, and their address for 3 leads to the old machine again. It acknowledges a write with one of them. The
  replacement knew of that process, so it doesn't exit, and can elect a leader that lacks the write. It was not shown on real processes.
- **Cause:** A start forgot the others' boots, so no one could tell the old process that it had a successor.
- **Fix:** A replica saves the others' boots too. If one that it knew to be replaced turns up as the holder of its number, it brings in the successor, and the old process exits.
  A first try merged the two saved files, and so let a rehearsal's disk oust a live replica. A second let the replacement join before the others had saved word of it.
  An empty or a restored replica now counts only those that have. For a copied disk, see [cloned-twin-is-forgotten](cloned-twin-is-forgotten.md).
- **Cost:** Two small synced writes on each replica, for each start of any. A start waits up to 0.3 s for them. An empty replica of three waits while another's disk is full or stuck.
- **Test:** `twins_lose_nothing_though_all_the_others_restart` in `crates/registry/src/rule/model.rs`, and `a_replaced_replica_that_ran_on_never_counts_after_a_power_cut` and `a_replacement_joins_only_once_the_others_have_saved_word_of_it` in `crates/simulation/tests/scenarios/members.rs`, seen to fail without the fix.
