# restart-over-roll-holds

State: open. Rank 1.

- **Found by:** a model tester, on the first form of [the delivery log](../deliveries.md).
- **How it showed:** A forecast that starts with the next period came during a stop of 2 s. The running period had no outputs, with an alarm: 150%. 0.4.0 keeps them.
- **Cause:** The fix of [restart-brings-back-old-row](restart-brings-back-old-row.md) forgot the rows whenever a forecast was found, since another may have come before it.
- **Fix:** The area keeps a hard link to the forecast that its journal has. That file's stamp then shows whether the one that is found replaced it directly. [The design](../folder-evidence.md) has the other options.
- **Cost:** Two hidden files in the input folder. The area still can't know, and holds, if it may not link the file, or if the forecast was not renamed in.
- **Test:** `tests/bugs/deliveries/restart-over-roll-holds.py`, and `a_stop_costs_the_running_row_only_if_another_forecast_may_have_changed_it` in `crates/area/src/station/tests/remembered.rs`.
- **Left:** A model tester showed that it still holds if the same forecast comes twice, or if the area can't link it. `tests/bugs/deliveries/unlinked-roll-holds.py` is an expected failure, with `--twice` too.
