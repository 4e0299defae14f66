# restored-pair-forgets

State: fixed. Rank 1. The first fix of `restore-waits-for-replaced` brought it in.

- **Found by:** a model tester, on `33974ee`. Another found it as `restored-pair-forks`.
- **How it showed:** Two of three restored replicas served. One's disk was then rolled back, and it joined the third, which had never run.
  Cycle 1 got a second schedule.
- **Cause:** A majority that all said "just restored" joined after 10 s, and a rolled-back disk says that too.
- **Fix:** That rule is gone, and only the model-checked one is left. No mark on a disk can do: whatever state lets two of three join, one
  of them can be rolled back to it.
- **Cost:** A restore with a member missing takes one `admin force-join`.
- **Test:** `a_disk_that_is_rolled_back_to_a_restore_loses_nothing_of_what_came_after` in `crates/simulation/tests/scenarios/backups.rs`,
  seen to fail without the fix.
