# import-refuses-even-labels

State: open. Rank 3.

- **Found by:** a model tester, on this round's fixes.
- **How it showed:** `import` refuses rows that are labelled by elapsed time, seconds, hours, clock times or steps as text. `0e0760a` reads them rightly.
- **Cause:** `labels.rs` allows only numbers, with gaps of 1 or of the step's minutes.
- **Fix:** Not yet tried.
- **Cost:** None.
- **Test:** `tests/bugs/files/import-refuses-even-labels.py`. It is an expected failure.
