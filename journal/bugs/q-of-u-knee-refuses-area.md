# q-of-u-knee-refuses-area

State: open. Rank 3.

- **Found by:** a model tester, on 0.4.0.
- **How it showed:** An area with a Q(U) plant gets no summary, though a power flow finds it feasible.
- **Cause:** Probably a gap in Q alone that the proof counts as a disc.
- **Fix:** None was tried.
- **Cost:** None.
- **Test:** `tests/bugs/certify/q-of-u-knee-refuses-area.py`, an expected failure.
