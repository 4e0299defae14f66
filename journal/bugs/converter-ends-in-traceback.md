# converter-ends-in-traceback

State: fixed. Rank 3.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** RAW 34, or a case not called `mpc`, ended in a traceback.
- **Cause:** Nothing checked the input.
- **Fix:** A `.mat` file's only case is taken, and the rest are refused with the cause.
- **Cost:** None.
- **Test:** `test_a_raw_file_that_has_no_true_case_is_refused` in `tools/convert/test_sources.py`, which failed on the earlier converter.
  See [the design](../converter.md).
