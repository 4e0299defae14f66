# wiped-state-forgets-charge

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** After `state` was lost, a reading from before a discharge was believed. A period passed for 0.307 MWh of 0.068.
- **Cause:** A missing record was taken to say that nothing had been followed.
- **Fix:** At a start the record is compared with the output files and the registry's last result, and its file's birth time shows a copy. If any differs, earlier readings are not used. That missed `snapshot-keeps-old-account`.
- **Cost:** After a loss, or a move of `state` to another disk, batteries idle until they are read.
- **Test:** `a_lost_or_old_record_leaves_the_charge_unsure_until_the_next_reading` in `crates/area/src/runner/tests/unknown.rs`. Its predecessor was seen to fail with the fix taken out. `tests/bugs/outputs/wiped-state-forgets-charge.py` has a real registry's result.
- **Since:** [The redesign](../station.md) replaced that fix. The test named is the scenario that took the first one's place.
