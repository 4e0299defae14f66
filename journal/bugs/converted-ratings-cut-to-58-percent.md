# converted-ratings-cut-to-58-percent

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A RATEA of 200 became 115.5, and a false overload was published.
- **Cause:** The exporter left out √3.
- **Fix:** RAW ratings come from the records, and others from the limits' table.
- **Cost:** None.
- **Test:** `test_a_raw_file_keeps_its_numbers_ratings_and_voltage_limits` in `tools/convert/test_sources.py`, which failed on the earlier
  converter. See [the design](../converter.md).
