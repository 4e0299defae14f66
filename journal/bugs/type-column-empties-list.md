# type-column-empties-list

State: fixed. Rank 1, with a narrow trigger.

- **Found by:** a model tester, on the fix of [label-like-id-empties-list](label-like-id-empties-list.md). `3848b717` has it too.
- **How it showed:** An `outages.csv` of the one line `id,type farm,fault` got 200 and counted as empty. The schedule passed, and a line carried 124%. So did `id,reason7,`, which has lost all but its last line end. `id,plant farm,`, `id,reason unit,fault`, `id,reason7`, `id,reason-7` and `id,reason/7` get 200 too.
- **Promise:** docs/inputs.md: "a file that has lost its line ends, as by `curl -d`, or has other marks in their place, is refused."
- **Cause:** In `is_plain`, in `crates/grid/src/table/spare/reasons.rs`, `may_end_in_thing` needs the first words to be a label, while `type` and `plant` pass by other rules. `may_end_in_number` needs a space or a later name.
- **Fix:** No known name may go on with a word for equipment, and none but a note may end in a number unless it is beside its like.
- **Left:** This is the fourth patch of one guess. The end of it would be to ask whether a name ends in one of the area's own IDs, which the reader of tables doesn't have.
- **Test:** `tests/bugs/inputs/type-column-empties-list.py`, also with `--number`.
