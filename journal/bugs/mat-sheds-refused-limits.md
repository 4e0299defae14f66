# mat-sheds-refused-limits

State: fixed. Rank 2.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** 200 MW were scheduled through an interface limited to 80.
- **Cause:** Unknown fields were left out.
- **Fix:** What the scheduler can't keep is refused, and other tables are passed on to it.
- **Cost:** None.
- **Test:** `test_a_mat_file_loses_no_table` in `tools/convert/test_sources.py`, which failed on the earlier converter. See [the
  design](../converter.md).
