# reconversion-moves-areas

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** After a busbar was switched out, an area was scheduled at another substation.
- **Cause:** Live buses were numbered afresh.
- **Fix:** RAW numbers are kept, and other formats' are remembered in `buses.csv`.
- **Cost:** Numbers change once, and that file must be kept.
- **Test:** `test_buses_and_prices_follow_their_ids_into_the_next_export` in `tools/convert/test_sources.py`, which failed on the earlier
  converter. See [the design](../converter.md).
