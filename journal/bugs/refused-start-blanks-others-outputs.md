# refused-start-blanks-others-outputs

State: fixed. Rank 2.

- **Found by:** a model tester, on this round's fixes.
- **How it showed:** An area with another's `outputs` in its config refused to start, and yet blanked those outputs while their owner was down.
- **Cause:** The fix of `revoked-area-keeps-outputs` withdraws the outputs after any failed start, and didn't ask whose they were.
- **Fix:** It touches only folders that have its own mark, or none. If its certificate can't be read, it goes by the mark of its `state`.
- **Cost:** None.
- **Test:** `tests/bugs/inputs/refused-start-blanks-others-outputs.py`, which showed the bug before the fix.
