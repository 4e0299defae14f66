# notes-stop-upgraded-area

State: fixed. Rank 2.

- **Found by:** a model tester, on `3027a093`.
- **How it showed:** An old `devices.txt` lay in the folder. `validate` passed, and the upgraded area had no outputs.
- **Cause:** Any alike name counted as a refused input once the first start was over.
- **Fix:** The first start notes the digest of each namesake that lies beside its input, and passes over it until it changes. `validate` names such a file, and refuses one whose input is missing.
- **Cost:** None.
- **Test:** `a_namesake_that_lay_beside_the_first_files_counts_only_once_it_changes`, and `tests/bugs/deliveries/notes-stop-upgraded-area.py`.
