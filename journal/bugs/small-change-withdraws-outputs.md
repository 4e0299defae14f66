# small-change-withdraws-outputs

State: fixed. Rank 3.

- **Found by:** a model tester, on the real programs of 0.3.0.
- **How it showed:** 1% more load withdrew the outputs of an area of 2,000 spurs for seconds. They came back 12 kW higher.
- **Cause:** The search for new outputs went through all 96 periods before the first was written, and so outlasted the 2.25 s that wrong outputs may stand.
- **Fix:** Wrong outputs get a search for their own period alone. The rest of the day follows.
- **Cost:** The day's files have one period meanwhile.
- **Test:** `wrong_outputs_are_replaced_without_waiting_for_the_rest_of_the_day` in `crates/area/src/runner/tests/searches.rs`.
