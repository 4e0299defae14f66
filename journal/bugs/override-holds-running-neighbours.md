# override-holds-running-neighbours

State: fixed. Rank 2.

- **Found by:** a model tester.
- **How it showed:** An override lost a switch while a gate was closed and the scheduler was down. Both neighbours ran, and the switch was repeated, but one had no outputs for 29 of 30 s.
- **Cause:** The fix for [override-turns-running-area-back](override-turns-running-area-back.md) holds an area until its neighbour offers a summary or a result. While a gate was closed, it offered neither.
- **Fix:** An area that has a tie to confirm offers its summary though the gate is closed. The registry refuses it, and takes the confirmation.
- **Cost:** One proof that no schedule uses.
- **Test:** `tests/bugs/saved/override-holds-running-neighbours.py`, which failed without the fix.
