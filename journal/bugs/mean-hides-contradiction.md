# mean-hides-contradiction

State: fixed. Rank 1.

- **Found by:** a model tester, on the fix of [zero-forecast-outranks-meter](zero-forecast-outranks-meter.md).
- **How it showed:** A meter sent each period's mean, dated at its end. It read 2.6 MW against a forecast of 0.1 for three periods, with the line at 130%, and no alarm came.
- **Cause:** The area notes what stands in a period a moment after that begins. A reading on the edge was thus past the last period that it knew, and before the next.
- **Fix:** A reading in a period's first minute is held against all that stood since the last period began.
- **Cost:** Such a reading isn't judged if the area didn't run through that last period.
- **Test:** `a_mean_that_is_dated_at_the_end_of_its_period_is_held_against_that_period`, and the tester's script.
