# one-reading-over-restart-idles-stores

State: open. Rank 1.

- **Found by:** a model tester. It came with the fixes for [files that overtake each other](../folder-evidence.md#files-that-overtake-each-other).
- **How it showed:** With a file for each store, a restart, a pause or a burst withdrew the running outputs. The line went from 97% to 150%, with an alarm.
- **Cause:** By reading: The doubt overrides `is_promised`.
- **Fix:** None was tried. It was reported too late to fix or undo.
- **Test:** `tests/bugs/deliveries/one-reading-over-restart-idles-stores.py`, an expected failure.
