# referee-leaves-set

State: fixed. Rank 3.

- **Found by:** the project's own benchmarks, which blamed the sets in part.
- **How it showed:** `referee safety` gave no verdict in about one run of 25, as "too ill-conditioned". Its projection sometimes never ended.
- **Cause:** The referee's, and not the sets'. Its simplex solver updates the factors of its basis from one program to the next, and they gather rounding.
  In 1,475 programs on three areas, 14 answers left the set by over 1e-8, and one by 4e-4, while the solver saw no excess. Factoring the same basis again left under 1e-13 each time.
  The projection split an edge at a corner that it already had, and went round again.
- **Fix:** Each answer is checked against the rows, and the basis is factored again if it is outside. The projection takes each corner once. No tolerance changed.
  Of 24 runs' draws on the two worst areas, four had failed. After it none of 32 did, and none left the set by 1e-9.
  Later, 29 runs on four named areas and 24 on random ones with two batteries all gave a verdict.
- **Cost:** None.
- **Test:** `tests/bugs/networks/referee-leaves-set.py` and `tools/referee/test_polytope.py`, both seen to fail without the fix. The second imitates the solver: the hostile areas that looped were not run again.
