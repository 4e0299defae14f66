# plant-below-least-fails-schedule

State: fixed. Rank 1.

- **Found by:** a model tester, on the real programs. It was new in 0.3.0.
- **How it showed:** A solar plant with less sun than its `p_min_mw` lost 20% of it, within the stated error. The schedule failed on a battery's energy limit.
- **Cause:** To overlook the loss, verification put the plant's most back to what was proved, but not its least, which had fallen with the sun. Blends then asked less of the plant, and the stores made up for it.
- **Fix:** Its least is put back too. The output is still capped at what the plant has, before the limits are judged.
- **Cost:** None.
- **Test:** `a_plant_below_its_least_may_lack_its_error_without_moving_a_store` in `crates/summariser/tests/summaries/forecast_error.rs`, seen to fail without the fix. `tests/bugs/networks/plant-below-least-fails-schedule.py` is the tester's.
