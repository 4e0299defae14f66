# savings-without-flexible-area

State: open. Rank 3.

- **Found by:** a model tester, on this round's fixes.
- **How it showed:** PGLib's `case30_as` in a surplus, with every area on fallback, claims savings of 143,852. `0e0760a` gives 0.
- **Cause:** Probably that `cost_on_plan` comes from the first, less converged solve.
- **Fix:** Not yet tried.
- **Cost:** None.
- **Test:** `tests/bugs/solve/savings-without-flexible-area.py`, on a generated grid. It is an expected failure.
