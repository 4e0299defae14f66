# import-row-labels

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** Times as text, or steps newest first, gave other rows than pandapower's.
- **Cause:** A label that could not be parsed meant "no times", and rows were taken by position.
- **Fix:** Rows are ordered by their labels, which must be evenly spaced times or steps. Frames that count their steps differently are
  refused, since no one step is then the first.
- **Cost:** Labels that are neither times nor steps are refused.
- **Test:** `rows_are_taken_by_their_labels` in `crates/grid/tests/inputs/import.rs`. Seen to fail without the fix.
