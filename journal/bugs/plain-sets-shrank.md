# plain-sets-shrank

State: open. Rank 3.

- **Found by:** [the measurements for 0.6.0](../figures-0.6.0.md), which a model made.
- **How it showed:** 14 of 703 areas without curves lost over 0.5% of their sets in that release, and one lost 6%. The script's area has 2.5% less than on 0.5.0.
- **Cause:** Not found. The probes [find local optima](../crescents.md), which any change moves.
- **Tried:** None yet.
- **Test:** `tests/bugs/certify/plain-sets-shrank.py`, an expected failure.
