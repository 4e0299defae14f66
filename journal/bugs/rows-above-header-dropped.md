# rows-above-header-dropped

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** A sorted `outages.csv` lost the plant above its header, and a schedule that used it passed.
- **Cause:** Whatever stood above the header was dropped as a title.
- **Fix:** A row of the header's shape whose values fit the columns is refused. So is a device's id above an area's outages. Refusing any
  single word there was tried first, but refused titles, and missed ids with spaces.
- **Cost:** None.
- **Test:** `data_above_the_header_is_refused_and_titles_are_not` in `crates/grid/tests/inputs/tables.rs`, seen to fail without the fix.
  `an_outage_above_the_header_is_refused_and_a_title_is_not` in `crates/area/src/runner/tests/readings.rs` was not run without it.
