# other-line-end-empties-list

State: fixed. Rank 1.

- **Found by:** a model tester, on the fix of [written-out-line-end-empties-list](written-out-line-end-empties-list.md).
- **How it showed:** An `outages.csv` of the one line ``id,note`nnear,fault``, as PowerShell writes from single quotes, got 200 and counted as empty. The schedule passed, and a line carried 124%. So did one whose lines were joined by `|`. These got 200 too, in the line end's place: `;`, `%0A`, `/n`, `^M`, `<br>`, `&#10;`, U+0085 and U+2028.
- **Promise:** docs/inputs.md: "A list is empty only if it has its header alone, with no unknown column. So a file that has lost its line ends ... is refused."
- **Cause:** In `is_plain`, of `crates/grid/src/table/spare/reasons.rs`, any name whose first word is `note` passes, unless it has a space or a backslash. The row's other cells must pass as names too, as `fault` does, so the trigger is narrow.
- **Fix:** The marks that a name may have are listed, in place of those that it may not. A label that ends in a number is refused too, if more names follow and none is its namesake, since `reason 7,fault` is a row. A name before a column that is read is no joint, and may have any marks.
- **Cost:** A header alone with such a name is refused, and the message says what to send. `id,note_near,fault` can't be told from a header, and passes if a line end follows.
- **Test:** `tests/bugs/inputs/other-line-end-empties-list.py`, also with `--joined`, and `a_list_is_refused_whatever_stands_in_place_of_its_line_ends`.
