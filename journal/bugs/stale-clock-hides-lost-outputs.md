# stale-clock-hides-lost-outputs

State: fixed. Rank 1.

- **Found by:** a model tester, on the real programs.
- **How it showed:** A power cut took the output files, and the machine came back 10 minutes slow. Nine idle minutes counted as charged, and a pass overdrew the battery by 0.142 MWh.
- **Cause:** The unchecked clock said that the period had yet to begin, and nothing looked again.
- **Fix:** Any difference between the files and the record now rests on the clock, as in [clock-set-right-keeps-wrong-booking](clock-set-right-keeps-wrong-booking.md). So does a result that the record lacks.
- **Cost:** After such a loss, a wrong clock idles the batteries until they are read, even if the period had not begun.
- **Test:** `outputs_that_were_lost_are_missed_though_a_slow_clock_says_they_are_yet_to_run` in `crates/area/src/runner/tests/clocks.rs`. The tester's script failed before, and holds.
