# restored-pool-waits-for-no-standby

State: fixed. Rank 2.

- **Found by:** a model tester, on 0.6.0.
- **How it showed:** After the registry was restored under a pool of one machine, two areas with a tie each waited for the other, and had no summary. So did those of a larger pool, after `homes` was lost and `pool recover` was run.
- **Cause:** Every copy in a pool assumes that its standby may have switches that it lacks. One with no standby is never told otherwise.
- **Fix:** A copy in a pool of one machine waits for no other. One whose homes name no standby, as after `pool recover`, may take a new one while it waits, and goes on once it has that one's switches. The pool prefers a machine that already has a copy.
- **Test:** `tests/bugs/copies/restored-pool-waits-for-no-standby.py`, and the same with `--forgot`.
