# refused-forecast-fills-rows

State: fixed. Rank 1.

- **Found by:** a model tester, in the fix of [next-forecast-skips-closed-cycle](next-forecast-skips-closed-cycle.md). No release had it.
- **How it showed:** 10 MW was scheduled for a load of 72, with no alarm in the schedule.
- **Cause:** The search for dropped rows guessed which forecasts had been in force, by trying their shares against today's lists. So it used an administrator's file that had been undone, and passed over an accepted one. It also passed over one that was off the quarter-hours, gave a new profile its second period's value for its first, and gave up at a short forecast though an earlier one had the row.
- **Fix:** `in_force_before` (`scheduler/src/inputs/dropped.rs`) reads the history instead. A scheduler's delivery was in force. Those between a file and its putting back were not. Any other of an administrator's counts if the last version that had it is sound. A doubtful or unusable forecast ends the search. Each row comes whole from one forecast, no value is borrowed, and the result must suit today's lists.
- **Cost:** Where the search ends, the cycle needs a new forecast, and is skipped without one, with an alarm. An administrator's forecast costs a reading of its whole version. A search in vain reads up to 96 older forecasts on each try.
- **Test:** Its script, plain and with `--spare`, `--shifted`, `--chain`, `--new` and `--replaced`. All six failed before the fix.
