# costs-from-spreadsheet-refused

State: fixed. Rank 3.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A file with semicolons was refused with a false cause.
- **Cause:** Only one layout was read.
- **Fix:** The delimiter, the header and the decimal mark are found.
- **Cost:** None.
- **Test:** `test_costs_are_read_as_a_spreadsheet_saves_them` in `tools/convert/test_sources.py`, which failed on the earlier converter. See
  [the design](../converter.md).
