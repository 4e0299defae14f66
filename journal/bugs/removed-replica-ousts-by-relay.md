# removed-replica-ousts-by-relay

State: fixed. Rank 3.

- **Found by:** a model tester, on `60f8fee`.
- **How it showed:** A replica that had lost its state exited once, when another member restarted within reach of a removed replica.
- **Cause:** The starting member passed on the removed one's word of old starts.
- **Fix:** That of [wiped-replica-exits-once](wiped-replica-exits-once.md), which has the detail. [new-machine-exits-once](new-machine-exits-once.md) stays open.
- **Cost:** As there.
- **Test:** `a_starting_member_passes_on_no_word_that_stops_a_wiped_one` in `crates/simulation/tests/scenarios/former_members.rs`.
