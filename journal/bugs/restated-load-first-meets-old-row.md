# restated-load-first-meets-old-row

State: fixed. Rank 2.

- **Found by:** a model tester, on the real programs, attacking the fix of [rescaled-load-meets-old-row](rescaled-load-meets-old-row.md).
- **How it showed:** A load was restated with half the `p_mw`, and a second later came a profile twice as high that started at the open cycle. The running period's line went to 172%, with no alarm. So it did if the load also got a new id.
- **Cause:** The dropped rows were forgotten, and at once taken again from the old forecast, which was still in force. Only loads of the same id were compared.
- **Fix:** No row is kept from the forecast that is in force when a load is restated, after a restart too. A new id counts as restated if loads have left its column, and none had its figures.
- **Cost:** The area can't tell whether that forecast was made for the old figures or the new. So a period that the next one drops before it has ended loses its outputs, with an alarm.
- **Test:** `a_load_may_be_restated_before_its_forecast_or_under_another_id` in `crates/area/src/runner/tests/live.rs`, seen to fail without the fix.
