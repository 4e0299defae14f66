# only-voter-closes-no-gate

State: fixed. Rank 2. The fix of [early-machine-sets-the-time](early-machine-sets-the-time.md) caused it, and no release has it.

- **Found by:** a developer (a model), reading that fix.
- **How it showed:** A cluster's only voter restarted with other replicas in its config, such as removed ones, and none of them ran. It called its time doubtful for good, so a scheduler that started then would close no gate. Its stamps also didn't follow its clock when that was set.
- **Cause:** A replica counted as alone only if it had no other's address.
- **Fix:** The only voter counts as alone, whoever else it lists.
- **Cost:** None.
- **Test:** `the_only_voter_goes_by_its_own_clock_whoever_else_it_lists` in `crates/simulation/tests/scenarios/clocks.rs`.
