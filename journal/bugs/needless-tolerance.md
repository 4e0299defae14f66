# needless-tolerance

State: open. Rank 3.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** A city mesh with only solar plants declared a tolerance of up to 2.4 kVA at night, even with no band.
- **Cause:** Not the doubling of the nudge, as was first thought. The proof's own bound on the exchange's error is 0.79 kVA in this mesh, however small the set, and the free nudge is 0.8.
- **Fix:** None. It needs a tighter bound on a mesh's rounding, in trusted code. The declared tolerance is true.
- **Test:** `tests/bugs/sets/needless-tolerance.py`, an expected failure that may hold by chance.
