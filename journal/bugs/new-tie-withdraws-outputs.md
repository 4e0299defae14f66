# new-tie-withdraws-outputs

State: fixed. Rank 3.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** Adding a tie between two running areas withdrew their outputs, in either order of the steps.
- **Cause:** A tie in the config that wasn't enrolled made the whole input unusable, as did the reverse.
- **Fix:** The branch of a tie that isn't enrolled stands as the network file has it, with a warning. So the configs go first, and `remove-tie` leaves no gap
  either. The area still holds if the tie's points, or its last feeder before a removal, contradict that file. It also holds for an enrolled tie that its config
  lacks, since it can't know which branch that is.
- **Cost:** The journal keeps each tie's last feeder.
- **Test:** The script, seen to fail without the fix. `a_tie_that_is_not_enrolled_stands_as_the_network_has_it_unless_it_last_stood_otherwise` in
  `crates/area/src/runner/tests/judged.rs` covers removals.
