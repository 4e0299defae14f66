# cgmes-seasonal-ratings-dropped

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A line with summer and winter limits had no rating.
- **Cause:** Only a selected set was exported.
- **Fix:** With none selected, the lowest counts.
- **Cost:** Winter capacity is unused unless the source selects it.
- **Test:** `test_with_no_set_selected_the_lowest_counts_and_its_limit_for_a_period` in `tools/convert/test_sources.py`, which failed on the
  earlier converter. See [the design](../converter.md).
