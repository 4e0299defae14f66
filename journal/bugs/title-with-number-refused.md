# title-with-number-refused

State: fixed. Rank 3.

- **Found by:** a model tester, on this round's fixes.
- **How it showed:** `devices.csv` with the title `Revision,12,,,` is refused as data. `0e0760a` reads it.
- **Cause:** `check_titles` passes over blank required cells.
- **Fix:** A row that starts with a word and leaves a required cell blank is a title. `devices.csv` and the scheduler's `outages.csv` still know such a row of their own by its `kind` or `element`.
- **Cost:** None.
- **Test:** `a_title_with_a_number_is_told_from_a_device_with_blank_cells` in `crates/grid/tests/inputs/tables.rs`, seen to fail without the fix, and `an_outage_above_the_header_is_refused_and_a_title_is_not` in `crates/scheduler/src/inputs.rs`.
