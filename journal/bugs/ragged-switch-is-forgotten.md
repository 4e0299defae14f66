# ragged-switch-is-forgotten

State: fixed. Rank 1.

- **Found by:** a model tester, on `3027a093`.
- **How it showed:** A `ties.csv` with one cell too many was refused. A file about another tie ended the hold: 127%.
- **Cause:** A table that could not be parsed named no tie, and nor did a misspelt one.
- **Fix:** Such a file is about the ties that its lines name. If some line names none, it is about every tie, and the refusal says which are awaited.
- **Cost:** After a misspelt tie or a wrong encoding, each tie needs a row.
- **Test:** `tests/bugs/deliveries/ragged-switch-is-forgotten.py`, which fails on 0.6.0, and `an_invalid_file_is_about_any_tie_unless_each_row_names_one`.
