# restart-proves-all-at-scale

State: open. Rank 3.

- **Found by:** `bench/cycles.py --restart`, which a model wrote.
- **How it showed:** With 380 areas, restarting every area took 17.6 to 18.3 s in three runs, as long as a storm. With 24, [all periods are reused](../proofs-after-a-restart.md).
- **Cause:** Unknown. The logs were not kept.
- **Fix:** None yet.
- **Test:** None but that benchmark.
