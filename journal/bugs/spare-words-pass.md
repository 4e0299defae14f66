# spare-words-pass

State: fixed for the words that are listed. Rank 1.

- **Found by:** a model tester, on `0baabcde`.
- **How it showed:** `connection` = disconnected, `result` = failed and `go_live` = Q3 2028 passed as labels, so their rows counted in full. A failed closing left 3 MW on a line of 2 MVA. Meanwhile labels that 0.5.0 took were refused: `install_date`, `status` = Operational, `state` = NY and `country` = NO.
- **Cause:** Under an unknown name, a column was refused only if every cell was a known flag, and [the lists of words](../spare-columns.md) were short.
- **Fix:** One cell that says "off" in words is enough, under any name but a label's. In a list of outages that is a word for cancelled or over, since "planned" and "failed" only say why. A switch's position must agree with `closed`. A gap in a column of flags is refused. Places, and more names for the past, are labels.
- **Left:** A word that is on no list, under a name that is on none, still passes.
- **Test:** `cells_that_say_off_in_words_are_refused_under_any_name` and `an_asset_registers_labels_pass`, in `crates/grid/tests/inputs/spare.rs`. They hold the cases that the tester's script showed to fail.
