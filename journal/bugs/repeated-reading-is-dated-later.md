# repeated-reading-is-dated-later

State: fixed. Rank 2.

- **Found by:** a model developer, from a model tester's lead.
- **How it showed:** A gauge was 54 s fast, and the next file repeated its row. The battery was booked with 0.011 MWh that it had given meanwhile.
- **Cause:** A row is dated no later than its file came, and each file dated it afresh.
- **Fix:** A row that the last file had keeps its date.
- **Cost:** None.
- **Test:** `a_fast_gauges_row_keeps_its_date_when_another_file_repeats_it` in `crates/area/src/runner/tests/accounts.rs` failed without the fix.
