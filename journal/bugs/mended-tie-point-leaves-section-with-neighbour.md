# mended-tie-point-leaves-section-with-neighbour

State: fixed. Rank 1.

- **Found by:** a model tester, on `3027a093`.
- **How it showed:** A section went to the neighbour and came back while the tie's point was invalid. Its area held, but the neighbour passed at 125%. With two points, a transfer that was taken back held both areas until a file came.
- **Cause:** A state that is only repeated keeps its date, so nothing was reported.
- **Fix:** A valid point that is on after a switch to the neighbour disputes the tie. A point that is off, on either side, settles that dispute. See [latest-good-state](../latest-good-state.md#ties).
- **Cost:** The neighbour holds while both breakers stay closed for over 10 s and an interrogation.
- **Test:** `tests/bugs/gateway/mended-tie-point-leaves-section-with-neighbour.py`, which fails on 0.6.0, and `transfer-taken-back-holds-both.py` beside it.
