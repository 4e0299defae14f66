# aiming-holds-up-summaries

State: open. Rank 3.

- **Found by:** model developers, with several runs of `tests/bugs/history/soak.py` on a few cores.
- **How it showed:** An area had no summary 20 s after the faults ended (seeds 14, 91110, 91111, 91204 and 91210). Summaries waited up to 26 s behind as many as 160 searches for outputs.
- **Cause:** The soak closes gates early, so many periods have outputs. Each new input started a search for every one, and each answer moved the stores and started another for all the later ones. Searches go before any summary.
  The first guess was that withdrawn outputs are aimed again in a loop. No such loop was found: the soak changes each forecast about once a second.
- **Fix:** Only the first two periods that need a search get one. All are still judged at once, and withdrawn as soon as before. The failure depends on load, and four of those seeds held in one run without the fix.
  It is not shown to help: four soaks waited up to 12 s for a summary both before and after. Their `unverifiable` results rose from 4 in 41 cycles to 65 in 88, under another load, which is not traced.
- **Cost:** Where gates are closed early, a later period's outputs may be withdrawn while they wait for a search. Input that never stops changing can still keep two periods' searches ahead of summaries.
- **Test:** `many_periods_ahead_are_aimed_again_in_order_and_withdrawn_together` in `crates/area/src/station/tests/live.rs`, seen to fail without the fix. The wait itself has no expected failure yet.
