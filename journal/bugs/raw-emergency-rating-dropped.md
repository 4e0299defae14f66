# raw-emergency-rating-dropped

State: fixed. Rank 2.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A secure schedule was called insecure.
- **Cause:** Only RATEA was read.
- **Fix:** RATEC is read too.
- **Cost:** None.
- **Test:** `test_a_raw_file_keeps_its_numbers_ratings_and_voltage_limits` in `tools/convert/test_sources.py`, which failed on the earlier
  converter. See [the design](../converter.md).
