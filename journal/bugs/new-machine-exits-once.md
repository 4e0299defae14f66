# new-machine-exits-once

State: fixed. Rank 3.

- **Found by:** a model developer, by reading, while fixing [wiped-replica-exits-once](wiped-replica-exits-once.md).
- **How it showed:** In the simulation, a replica loses both its folders in a power cut, and catches up. A removed replica runs on. When another member restarts within its reach, the first exits, and joins at its next start.
- **Cause:** Only the removed replica remembers an earlier start under that number. Nothing shows that this process is dead, and a live one may have acknowledged writes.
- **Fix:** A starting member now learns the latest members from [its census](../identity.md), before it takes in any boots. So it ignores a removed replica's word of old starts, as a running one does, in answers too.
  To have the members tell the new machine of its earlier starts was rejected: one of those may be a process that still runs.
- **Cost:** One more round trip in each start. A member that missed the removal, and at first reaches only the removed replica, can still pass that word on. To that member it is a voter's word.
- **Test:** `a_starting_member_passes_on_no_word_that_stops_one_on_a_new_machine` in `crates/simulation/tests/scenarios/former_members.rs`, which was an expected failure. The starting member's disk is sound, empty or old.
