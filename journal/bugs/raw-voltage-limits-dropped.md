# raw-voltage-limits-dropped

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** Buses limited to 1.05 pu were scheduled at 1.1.
- **Cause:** The importer doesn't read NVHI and NVLO.
- **Fix:** They are read from the records.
- **Cost:** None.
- **Test:** `test_a_raw_file_keeps_its_numbers_ratings_and_voltage_limits` in `tools/convert/test_sources.py`, which failed on the earlier
  converter. See [the design](../converter.md).
