# rehearsal-disk-erases-live

State: fixed. Rank 1.

- **Found by:** a model tester, on `cf65e74`.
- **How it showed:** A replica started on a disk from a rehearsed restore, or a trial, beside a running majority. All three then took that disk's history.
- **Cause:** The latest era won, whoever held it.
- **Fix:** A running majority holds all that was acknowledged, so a starting voter's log of a later era is passed over. The cluster moves to an era above it.
  If no majority runs, the answers are also those of a real override that one replica missed and another has forgotten. No rule can choose, so they all wait, and log the cause.
- **Cost:** In that second case a power-up takes one `admin force-join`.
- **Test:** `a_disk_from_a_rehearsal_or_a_test_cluster_gives_way_to_a_running_majority` and `…_is_not_followed_after_a_power_cut` in `crates/simulation/tests/scenarios/strays.rs`, seen to fail without the fix. `nothing_is_lost_if_each_election_begins_an_era` in `crates/registry/src/rule/model.rs` checks that the rule is safe.
