# clock-set-right-keeps-wrong-booking

State: fixed. Rank 1.

- **Found by:** a model tester, on the real programs.
- **How it showed:** A machine booted 10 minutes slow and cut off, and its area withdrew its outputs. The clock was set right before a replica was reached. A later cycle passed, and overdrew the battery by 0.076 MWh.
- **Cause:** A check of the new time confirmed what the old one had dated.
- **Fix:** What an unchecked clock dates is saved with that clock's origin: the time less the machine's uptime. A jump or a correction moves the origin, and the record is kept only if the replicas confirm the same one.
- **Cost:** Batteries idle until they are read if the outputs changed by an unchecked clock and the machine then rebooted or was suspended before a check, even if the clock was right.
- **Test:** `a_clock_that_is_set_right_confirms_nothing_that_it_dated_before` in `crates/area/src/runner/tests/clocks.rs`. The tester's script failed before, and holds.
