# rows-above-header-dropped

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** A sorted `outages.csv` lost the plant above its header, and a schedule that used it passed.
- **Cause:** Whatever stood above the header was dropped as a title.
- **Fix:** A row of the header's shape whose values fit the columns is refused. Above a list of ids, any single word is.
- **Cost:** A title of one word above a list of ids is refused.
- **Test:** `data_above_the_header_is_refused_and_titles_are_not` in `crates/grid/tests/inputs/tables.rs`. Seen to fail without the fix.
