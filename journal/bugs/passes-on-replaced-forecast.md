# passes-on-replaced-forecast

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** After a short cut over a gate, a forecast from the open cycle on was refused, the schedule passed on the old one, and
  the new one was then accepted.
- **Cause:** The inbox learnt of the open cycle only once the orders were taken.
- **Fix:** It learns of it with each view, and a verification first judges refused files again.
- **Cost:** None known.
- **Test:** `a_forecast_for_the_open_cycle_counts_before_the_last_schedule_is_verified` in `crates/area/src/runner/tests/judged.rs` failed
  without the fix. It then sent `Event::Opened`. Only the script covers the agent.
