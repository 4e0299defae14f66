# old-chp-newer-forecast-refused

State: fixed. Rank 3.

- **Found by:** a model tester, on the fix of `old-summary-newer-forecast-refused`. `0e0760a` holds.
- **How it showed:** With a CHP plant and a forecast 0.2% higher, `dispatch` refused a summary of 0.2.0, and said that it had read the files otherwise.
- **Cause:** Two editions' days were compared by the flag for the rule on a CHP plant's limit, which always differs.
- **Fix:** They are compared by the plant's range in each period.
- **Cost:** None.
- **Test:** `a_chp_plant_asks_more_than_an_earlier_editions_only_if_its_range_differs` in `crates/grid/tests/inputs/limits.rs`, seen to fail without the fix.
