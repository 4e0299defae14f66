# unread-charger-stays-in-doubt

State: open. Rank 1.

- **Found by:** a model tester. It came with the fixes for [files that overtake each other](../folder-evidence.md#files-that-overtake-each-other).
- **How it showed:** One battery's `charge.csv` during a restart pinned a charger that is never read to its plan, for good. The cycle failed, with 115% due.
- **Cause:** By reading: `stores_left_out` includes such chargers, and only their own row ends the doubt.
- **Fix:** None was tried. It was reported too late to fix or undo.
- **Test:** `tests/bugs/deliveries/unread-charger-stays-in-doubt.py`, an expected failure.
