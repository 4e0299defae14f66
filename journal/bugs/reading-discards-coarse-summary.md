# reading-discards-coarse-summary

State: fixed. Rank 2.

- **Found by:** a model tester, on `28777fa1`.
- **How it showed:** A reading that moved each battery by 0.05% of its size followed a storm. 29 to 32 of 36 areas fell back, and none logged why.
- **Cause:** The links left each store 0.2% of its headroom, while a run goes on through readings within 0.2% of its whole range. So the coarse summary didn't cover the reading and was dropped. No other was made, and the area ranked as if it had one.
- **Fix:** A coarse summary leaves each store 0.2% of its range. It is made for the newest reading that came while it queued. If a later one is outside it, as where a plan fills a store, it is made again, up to three times. With only the room and the remaking, 10 and then 2 of 36 areas still fell back, since most made it twice. An area that still has none says so, and keeps its rank. Restarting the whole run instead would have let a stream of readings keep the full summary off for ever.
- **Cost:** 0.2% of each store's range each way, in coarse summaries only. A reading that comes after one is saved, and is outside it, still withdraws it until the next is made.
- **Test:** `it_covers_a_reading_that_moves_each_store_by_its_noise` and `a_reading_that_the_coarse_summary_does_not_cover_gets_another`.
- **Reopened:** A reading just outside a saved coarse summary still withdrew it. The room was a fifth of the step of a gauge that gives whole percents. And a store near a limit had to stay within 0.2% for the sake of outer bounds that, in a coarse summary, don't depend on it.
- **Second fix:** A coarse summary leaves each store 1% of its range, and only its links decide what it covers.
- **Its cost:** 1% of each store's range each way, in coarse summaries only.
- **What is left:** A reading beyond that, or below a store whose baseline touches its limit, makes the summary untrue. It must then be withdrawn, and another is made first of all work but verifications.
- **Test:** `a_saved_coarse_summary_outlasts_a_gauges_step` in `crates/area/src/runner/tests/coarse.rs`, seen to fail without it.
