# broken-row-taken-for-title

State: fixed. Rank 2.

- **Found by:** a model tester, on this round's fixes.
- **How it showed:** Above the header of `devices.csv`, a device with no kind or with another delimiter was dropped in silence. The title `Export,2027,Solar` was refused.
- **Cause:** One rule went by the `kind` alone, and another by which cells were numbers.
- **Fix:** One rule replaces both for that file: a row is a device if at most one of its four required cells is wrong, and its bus is looked up in the network.
  Any other row of several cells gets a warning. In every file, such a row is tried under each delimiter.
- **Cost:** The title `Rev,1,of,3` is still refused if there is a bus 1. Nothing tells it from a device whose kind is misspelt.
- **Test:** `a_title_with_a_number_is_told_from_a_device_with_blank_cells` and `data_above_the_header_is_refused_and_titles_are_not` in `crates/grid/tests/inputs/tables.rs`, seen to fail without the fix.
