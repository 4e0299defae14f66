# zigzag-curve-refuses-area

State: open. Rank 2.

- **Found by:** a model tester, in one of 45 random areas. 0.5.0 refuses it too.
- **How it showed:** An area is refused as too rigid, though the referee holds one exchange across the band in every period. It has no free Q, a steep Q(U) plant, and a plant whose Q(P) curve falls, rises and falls again.
- **Cause:** Not isolated. Only that curve can make up the Q(U) plant's swing, and the search takes a curve for its chord.
- **Fix:** None yet. Any device with free Q avoids it.
- **A fix that was undone:** [One change](../curves-swing.md) made its script hold, but let other areas' rows miss their setpoints.
- **Test:** Its script in `tests/bugs` is an expected failure.
