# charger-past-leeway-forgiven

State: fixed. Rank 1.

- **Found by:** a model tester, after the first list of bugs was made.
- **How it showed:** Chargers that may fall 0.3 MWh behind read 0.32 behind, and a schedule passed that put them further behind.
- **Cause:** A row that was out of range counted as no reading, and so as on plan.
- **Fix:** Such a row is taken as it is, with a warning, and the charger goes no further that way. One with a bad row keeps to its plan: see `unknown-charger-told-to-draw`.
- **Cost:** None.
- **Test:** `a_charger_that_is_past_its_leeway_or_badly_read_gets_none` in `crates/area/src/runner/tests/readings.rs`, seen to fail with the fix taken out.
