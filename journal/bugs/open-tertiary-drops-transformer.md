# open-tertiary-drops-transformer

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A transformer that was missing from the case carried 137%.
- **Cause:** The exporter wanted all three buses.
- **Fix:** Each winding is a branch with its own status, and elements are counted on both sides.
- **Cost:** None.
- **Test:** `test_a_transformer_with_an_open_tertiary_stays` in `tools/convert/test_sources.py`, which failed on the earlier converter. See
  [the design](../converter.md).
