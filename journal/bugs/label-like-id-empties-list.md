# label-like-id-empties-list

State: fixed. Rank 1, with a narrow trigger.

- **Found by:** a model tester, on the fix of [other-line-end-empties-list](other-line-end-empties-list.md). The program before that fix has it too.
- **How it showed:** An `outages.csv` of the one line `id,reason farm,fault`, as `echo $rows` writes, got 200 and counted as empty. The schedule passed, and a line carried 124%. So did `id,reason 7,`, whose row has a number for its ID and a blank reason.
- **Promise:** docs/inputs.md: "a file that has lost its line ends, as by `curl -d`, or has other marks in their place, is refused."
- **Cause:** `is_plain`, in `crates/grid/src/table/spare/reasons.rs`, passes a name with a space if all its words are labels or things. So an ID such as `farm`, `park`, `plant`, `generator` or `transformer` passes for a name's last word. `may_end_in_cell` misses a number that only a blank cell follows. Nothing asks whether the name ends in an ID that the area has.
- **Elsewhere:** The same fix now refuses these headers of an empty list, which got 200 before: `id,Reason:`, `id,Reason*`, `id,Note?`, `id,Notes & Comments`, `id,"Reason, short"` and `id,Comment 1,Owner`.
- **Fix:** In a header with no rows, a label may not go on with a word for equipment, and a name may end in a number only beside its like. A closing `:`, `*` or `?`, and ` & `, pass again.
- **Left:** An ID that is itself a label's word, such as `name`, still reads as part of the header. The last two headers above are still refused, by a message that names the column.
- **Test:** `tests/bugs/inputs/label-like-id-empties-list.py`, also with `--number`.
