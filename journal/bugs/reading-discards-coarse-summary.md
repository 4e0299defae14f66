# reading-discards-coarse-summary

State: open. Rank 2.

- **Found by:** a model tester, on `28777fa1`.
- **How it showed:** A reading that moved each battery by 0.05% of its size followed a storm. 29 to 32 of 36 areas fell back, and none logged why.
- **Cause:** The links left each store 0.2% of its headroom, while a run goes on through readings within 0.2% of its whole range. So the coarse summary didn't cover the reading and was dropped. No other was made, and the area ranked as if it had one.
- **Fix:** A coarse summary leaves each store 0.2% of its range. It is made for the newest reading that came while it queued. If a later one is outside it, as where a plan fills a store, it is made again, up to three times. With only the room and the remaking, 10 and then 2 of 36 areas still fell back, since most made it twice. An area that still has none says so, and keeps its rank. Restarting the whole run instead would have let a stream of readings keep the full summary off for ever.
- **Cost:** 0.2% of each store's range each way, in coarse summaries only. A reading that comes after one is saved, and is outside it, still withdraws it until the next is made.
- **Test:** `it_covers_a_reading_that_moves_each_store_by_its_noise` and `a_reading_that_the_coarse_summary_does_not_cover_gets_another`.
- **Still open:** A reading just outside a saved coarse summary withdraws it, so the area may fall back in a storm. The room could follow the gauge's noise. No test shows that, since the reading and the gate must both come in the moments before another summary.
