# upgrade-refuses-gateways-meter

State: fixed. Rank 2.

- **Found by:** a model tester, on the first form of [documents](../area-documents.md). No release had it.
- **How it showed:** The last `meter.csv` of 0.5.0's gateway was refused, with a lasting alarm.
- **Cause:** The gateway's mark counted as a spare column.
- **Fix:** First meter files are spared that check.
- **Test:** `the_last_meter_file_of_a_gateway_counts` in `crates/area/src/runner/tests/upgrades.rs`.
