# clipped-charger-forgiven

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** A charger that may fall 0.25 MWh behind was left 0.49 behind.
- **Cause:** Its state after a period was measured from its clipped plan.
- **Fix:** It is measured from the whole plan. That missed `held-charger-clip-forgiven`.
- **Cost:** None.
- **Test:** `what_a_limit_clips_from_a_chargers_plan_stays_owed` in `crates/area/src/runner/tests/margins.rs`, seen to fail with the fix taken out.
