# rescaled-load-meets-old-row

State: fixed. Rank 2.

- **Found by:** a model tester, on the real programs.
- **How it showed:** A load was restated with half the `p_mw` and a profile twice as high, in a forecast that started at the open cycle. The running period's line went to 172%, with no alarm.
- **Cause:** The dropped row was multiplied by the new `p_mw`.
- **Fix:** The dropped rows are forgotten once the figures of a load with a profile change. Plants and chargers were left out, [wrongly](reimported-plant-meets-old-row.md).
- **Cost:** After such an edit, a period that the forecast lacks loses its outputs, with an alarm, as in 0.2.0.
- **Test:** `a_dropped_row_keeps_its_megawatts_when_its_load_is_restated` in `crates/area/src/runner/tests/live.rs`, seen to fail without the fix.
- **Since:** [The redesign](../station.md) replaced that fix. The test named is the scenario that took the first one's place.
