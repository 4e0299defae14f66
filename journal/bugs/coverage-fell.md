# coverage-fell

State: open. Rank 3.

- **Found by:** the project's own benchmark.
- **How it showed:** At noon, `simbench-day` keeps 0.951 of the largest convex set, where 0.3.0 kept 0.975 to 0.980. `city-mesh` fell from 0.973 to 0.963.
- **Cause:** Not bisected. Much of the first figure is where that period's lanes happen to settle: it is 0.917, 0.951, 0.932 and 0.953 at tolerances of 0.002, 0.008, 0.0081 and 0.009. Over all 96 periods, the median share of `outer` fell from 0.936 to 0.932, and the least rose from 0.901 to 0.907.
- **Fix:** None.
- **Cost:** None.
- **Test:** `tests/bugs/certify/coverage-fell.py`, an expected failure. It has only `city-mesh`, which is synthetic. On one thread 0.3.0 keeps 0.9728, so its control failed until the script rounded as the published figure does.
