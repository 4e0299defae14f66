# little-play-refused

State: fixed. Rank 3.

- **Found by:** a model tester, on the real programs.
- **How it showed:** A far battery needs 13% of its charge to hold its bus across the band. The day is refused for "too little flexibility", though a harder one is certified.
- **Cause:** Play was tried only if no plain centre exists. Here a near battery's Q just holds the bus, by swinging the exchange, so the run fails later.
- **Fix:** A coarse or a full run that is refused as too rigid tries again with play. If that fails too, the first refusal stands.
- **Cost:** Such a refusal takes longer where there are stores and a band. A day that is saved this way keeps no proof for the next cycle.
- **Test:** `a_day_that_needs_only_a_little_play_is_certified` in `crates/summariser/tests/summaries/play.rs`, seen to fail without the fix, and `tests/bugs/outputs/little-play-refused.py`.
