# raw-plant-told-to-absorb

State: fixed. Rank 2.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A 200 MW plant was told -743.
- **Cause:** PSS/E's default of -9999 was taken for a limit.
- **Fix:** `costs.csv` must give any limit that the source leaves at 9999.
- **Cost:** More to fill in.
- **Test:** `test_a_raw_file_that_has_no_true_case_is_refused` in `tools/convert/test_sources.py`, which failed on the earlier converter.
  See [the design](../converter.md).
