# outputs-flip-at-reserve

State: fixed. Rank 1.

- **Found by:** a model tester, on the first fixes to the area's outputs. The fix of `empty-battery-told-to-give` brought it in.
- **How it showed:** With a battery at its reserve, `now.csv` flipped between two dispatches 60 times a second. Each flip withdrew the next cycle's summary.
- **Cause:** A running period's floor came from a starting charge that was worked back from the outputs that stood. So booking one dispatch changed what the next search found.
- **Fix:** The limits come from what the stores hold now. Also, a search that only the area's own booking has caused leaves right outputs alone.
- **Cost:** If that search would have moved the stores otherwise, the later periods are cut off, with a warning.
- **Test:** `outputs_stand_still_when_a_battery_is_read_near_its_reserve` in `crates/area/src/runner/tests/live.rs`, seen to fail with the fix taken out. Every test of the station now fails if outputs keep changing, and twelve of the seeded runs have a reserve.
