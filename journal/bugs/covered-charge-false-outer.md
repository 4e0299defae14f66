# covered-charge-false-outer

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** After a slightly higher reading of a nearly empty battery, the area kept a summary whose `outer` it could pass by 0.58 MVA.
- **Cause:** A reading was covered if the links still held, though `outer` depends on the charge too.
- **Fix:** `outer` holds for any charge within 0.2% of a store's range, and a reading that would widen its powers further gets a new summary.
- **Cost:** In the first three periods, `outer` grows by up to 0.8% of a nearly full or empty store's MWh, in MW.
- **Test:** `it_is_true_of_every_reading_that_it_is_said_to_cover` in `crates/summariser/tests/summaries/outer.rs`, seen to fail without the fix.
