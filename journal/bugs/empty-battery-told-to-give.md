# empty-battery-told-to-give

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** A battery that read 0 MWh at minute 9.5 was told to give 0.58 MW. The line was at 126%.
- **Cause:** The reading was wound back to the period's start, and the period aimed as if none of it had passed.
- **Fix:** In a period that has begun, each store may give what it holds now, over the time that is left (`station/rest.rs`). The first version took its limits from the outputs that stood, which caused `outputs-flip-at-reserve`.
- **Cost:** A second copy of the day for each new aim of a running period.
- **Test:** `a_battery_that_reads_empty_is_told_to_give_nothing` in `crates/area/src/runner/tests/live.rs`, seen to fail with the fix taken out.
