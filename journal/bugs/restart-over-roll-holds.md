# restart-over-roll-holds

State: fixed. Rank 1.

- **Found by:** a model tester, on the first form of [the delivery log](../deliveries.md).
- **How it showed:** A forecast that starts with the next period came during a stop of 2 s. The running period had no outputs, with an alarm: 150%. 0.4.0 keeps them.
- **Cause:** The fix of [restart-brings-back-old-row](restart-brings-back-old-row.md) forgot the rows whenever a forecast was found, since another may have come before it.
- **Tried:** The area keeps a hard link to the forecast that its journal has. That file's stamp then shows whether the one that is found replaced it directly. [The design](../folder-evidence.md) has the other options.
- **What that left:** Two cases, for which no fix is possible. The area holds, and its alarm asks for a forecast with that period.
  If the forecast comes twice during a stop, the first one's bytes are gone. The folder is the same as if it had changed the running row, and to keep the old row then is [restart-brings-back-old-row](restart-brings-back-old-row.md). The Rust test plays both. The script with `--twice` is an expected failure.
  If the kernel allows no link at all, as to another user's file that the area can't write, nothing outlasts a stop to count the forecasts. A pause needs no link.
  Both histories were also run on the real program, with the first forecast a repeat, or raising the load from 2.5 to 3.5 MW. The forecast and its link had the same bytes, link counts and 2 s between their stamps.
  The old row's outputs, which the first history needs, load the line to 147% in the second.
- **Fix:** Every forecast from a stop is [a document of its own](../area-documents.md), so none can have come and gone, and no row need be forgotten.
- **Test:** `a_forecast_that_rolls_on_twice_during_a_stop_costs_no_outputs` in `crates/area/src/runner/tests/queues.rs`.
