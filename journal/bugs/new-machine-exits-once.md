# new-machine-exits-once

State: open. Rank 3.

- **Found by:** a model developer, by reading, while fixing [wiped-replica-exits-once](wiped-replica-exits-once.md).
- **How it showed:** In the simulation, a replica loses both its folders in a power cut, and catches up. A removed replica runs on. When another member restarts within its reach, the first exits, and joins at its next start.
- **Cause:** Only the removed replica remembers an earlier start under that number. Nothing shows that this process is dead, and a live one may have acknowledged writes.
- **Fix:** None. A starting member can't yet tell who has been removed.
- **Cost:** None.
- **Test:** `a_starting_member_passes_on_no_word_that_stops_one_on_a_new_machine` in `crates/simulation/tests/scenarios/former_members.rs`. It is an expected failure.
