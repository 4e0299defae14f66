# rehearsal-learner-blocks-restart

State: fixed. Rank 3.

- **Found by:** a model tester, on `60f8fee`.
- **How it showed:** A spare on a rehearsal's disk was taken as a learner. A voter that restarted then waited, beside a running majority.
- **Cause:** A later era was passed over only on a voter. On any other replica it was chosen, and doubted for ever.
- **Fix:** Beside a running majority, a starting spare of a later era counts as silent. `add-replica` refuses it.
- **Cost:** None.
- **Test:** `a_spare_on_a_rehearsals_disk_holds_up_no_voter_beside_a_running_majority` in `crates/registry/src/rule/tests.rs`, and `a_spare_on_a_rehearsals_disk_is_not_added` in `crates/simulation/tests/scenarios/strays.rs`, seen to fail without the fix.
