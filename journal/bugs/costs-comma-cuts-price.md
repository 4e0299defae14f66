# costs-comma-cuts-price

State: fixed. Rank 2.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A price of `1,250` was read as 1.
- **Cause:** Spare cells were dropped.
- **Fix:** Uneven rows and thousands separators are refused.
- **Cost:** None.
- **Test:** `test_a_doubtful_price_is_refused` in `tools/convert/test_sources.py`, which failed on the earlier converter. See [the
  design](../converter.md).
