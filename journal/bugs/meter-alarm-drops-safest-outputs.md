# meter-alarm-drops-safest-outputs

State: fixed. Rank 1.

- **Found by:** a model tester, on the fix of [zero-forecast-outranks-meter](zero-forecast-outranks-meter.md). No release has it.
- **How it showed:** After one high reading, a period with a forecast peak got no rows, and a line carried 150%.
- **Cause:** The meter's check returned before any orders existed.
- **Fix:** It leaves the orders of a failed schedule, so the area comes as near to its first setpoint as is safe.
- **Cost:** Those outputs rest on a forecast that may be wrong, and are marked `unscheduled`.
- **Test:** `tests/bugs/outputs/meter-alarm-drops-safest-outputs.py`.
