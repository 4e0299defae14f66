# whole-switch-files-stop-area

State: open. Rank 1.

- **Found by:** a model tester. It came with the fixes for [files that overtake each other](../folder-evidence.md#files-that-overtake-each-other).
- **How it showed:** A whole `ties.csv` was repeated twice in a pause of 0.3 s. The area withdrew its outputs (135%), and asked about a tie that had never switched.
- **Cause:** By reading: `is_repeated` is false after a file with only new rows.
- **Fix:** None was tried. It was reported too late to fix or undo.
- **Test:** `tests/bugs/deliveries/whole-switch-files-stop-area.py`, an expected failure.
