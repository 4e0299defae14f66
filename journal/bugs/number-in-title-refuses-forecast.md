# number-in-title-refuses-forecast

State: fixed. Rank 2.

- **Found by:** a model tester, on `60f8fee`. `0e0760a` took such files.
- **How it showed:** A forecast under the titles `latitude,longitude,elevation` and `52.52,13.41,38.0` was refused as having data above its header, and a scheduler didn't start on it.
- **Cause:** The test for data took numbers and times for one sort, so 52.52 fitted the column `time`.
- **Fix:** A cell fits only a column of its own sort: times, numbers and flags, or words.
- **Cost:** None. A title that has a whole time just above the column `time`, and is as wide as the header, is still refused by name.
- **Test:** `data_above_the_header_is_refused_and_titles_are_not` in `crates/grid/tests/inputs/tables.rs`, seen to fail without the fix.
