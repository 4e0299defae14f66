# zigzag-curve-refuses-area

State: fixed. Rank 2.

- **Found by:** a model tester, in one of 45 random areas. 0.5.0 refuses it too.
- **How it showed:** An area is refused as too rigid, though the referee holds one exchange across the band in every period. It has no free Q, a steep Q(U) plant, and a plant whose Q(P) curve falls, rises and falls again.
- **Cause:** Not isolated. Only that curve can make up the Q(U) plant's swing, and the search takes a curve for its chord.
- **Fix:** The area now [declares its curves' swing](../curves-swing.md) as a tolerance. The search is as it was, so that tolerance is needless here, and `needless-tolerance` says so.
- **Test:** `tests/bugs/certify/zigzag-curve-refuses-area.py`, which failed without the fix.
