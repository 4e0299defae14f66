# takeover-passes-15-s

State: open. Rank 3.

- **Found by:** a model, in [the work on 0.6.0](../national-cycle.md).
- **How it showed:** After a pool's machine died in a storm, outputs took [17.9 s](../../docs/figures/pool.md), and up to 28 s in a national run. The promise is 15. Seven to nine areas had no summary.
- **Cause:** A successor judges the rows that it inherits only after the takeover, on cores that the storm has filled.
- **Tried:** Those rows go before summaries. The standby could judge them beforehand.
- **Test:** Only `bench/pool.py --cores 1`, which is timed and so not in CI.
