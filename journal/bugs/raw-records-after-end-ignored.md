# raw-records-after-end-ignored

State: fixed. Rank 2.

- **Found by:** a model tester, on `28777fa1`.
- **How it showed:** Records after a RAW file's last section were left out silently. Every refusal began with a library's notice.
- **Cause:** Nothing looked at what was left. In version 35 it passed for substations' data.
- **Fix:** Such a record is refused by its line. Remarks may still follow. PowSyBl's notice and Java's warnings are kept off the screen.
- **Test:** `tools/convert/test_sources.py` and `test_to_matpower.py`.
