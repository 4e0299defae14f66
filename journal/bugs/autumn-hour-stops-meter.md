# autumn-hour-stops-meter

State: fixed. Rank 3.

- **Found by:** a model, from a tester's lead.
- **How it showed:** A source that never sets the summer bit had its measured events ignored for the first of October's two hours. So was an answer whose tag is flagged invalid.
- **Cause:** The missing bit always meant the second hour, and an answer's tag was checked though it counts from when it comes.
- **Fix:** A time that would be in the future is the first hour's. An answer's invalid tag is dropped.
- **Cost:** None.
- **Test:** `a_meter_counts_with_no_summer_bit_in_the_hour_that_comes_twice_and_in_an_answer_with_a_bad_tag`, in the gateway.
