# hasty-bound-raises-alarm

State: fixed. Rank 3.

- **Found by:** a model tester, on [the hasty bound](../a-storms-summaries.md). The program before that holds.
- **How it showed:** The console had the standing alarm "Its error_mva is 15% of its set's width" for a public area, whose set is the same as before.
  Its error is 14.0% by `summarize`, and 15.2% when it runs. Of 25 areas, it was the only one that crossed the line.
- **Cause:** (From the code.) `is_pressing` also leaves out the careful pass where the ceilings cost under 4%, however large the gap is.
  So the hasty bound can pass the console's 15%.
- **Fix:** The pass also runs where the gap is just under the alarm, or so little over it that the pass may mend that.
- **Test:** `a_hasty_bound_takes_the_pass_that_may_spare_an_alarm`. The tester's script needs a public network, so it isn't kept.
