# plan-burns-fuel-for-sun

State: fixed. Rank 1.

- **Found by:** a model tester, on `28777fa1`.
- **How it showed:** Asked for exactly its plan, an area curtailed 24% of its solar and raised its CHP by 57%, all day, with no limit near.
- **Cause:** Outputs were blends of a summary's witnesses, which move every device. A fallback's came from the tracer, which draws each device to the middle of its range.
- **Fix:** [The cheapest outputs](../cheapest-outputs.md) that can be proved take the blends' place, in `dispatch`, under a schedule and on fallback.
- **Cost:** 10 to 45 ms before the result of an area of 2,000 buses, and 0.03 to 1.4 s after it.
- **Test:** `crates/summariser/tests/summaries/cheapest.rs` and `crates/area/src/runner/tests/cheapest.rs`.
