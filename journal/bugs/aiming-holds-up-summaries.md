# aiming-holds-up-summaries

State: fixed. Rank 3.

- **Found by:** model developers, with several runs of `tests/bugs/soak/soak.py` on a few cores.
- **How it showed:** An area had no summary 20 s after the faults ended (seeds 14, 91110, 91111, 91204 and 91210). Summaries waited up to 26 s behind as many as 160 searches for outputs.
  It was then shown with no fault. Four areas share one core, and 20 gates are closed early. Three have fallbacks that they can't hold, and a new forecast twice a second.
  The fourth, which takes 0.3 s for a summary in a calm, had none after 25 s, three times of three.
- **Cause:** Gates that are closed early leave many periods with outputs. Each new input starts a search for every one, and searches went before any summary on those cores.
  So input that came faster than a round of searches kept every summary waiting for ever.
  The first guess was that withdrawn outputs are aimed again in a loop. No such loop was found: the soak changes each forecast about once a second.
- **The first fix:** A search for a period that is over 15 minutes away goes last until the input has stood for a second. The fourth area then took 0.1 to 0.3 s.
  An earlier change lets only two periods be searched for at once (`AT_ONCE`). Alone it did not help the fourth area. It stayed, since it saved work: in two soaks side by side,
  with no faults, it made 1,852 searches for 3,464, and none waited over 1.2 s for a core, against 5.8 s.
- **A wrong suspicion:** `unverifiable` results seemed to have risen with `AT_ONCE`, but those soaks ran under different loads. Side by side there were 126 of 195 with it, and 121 of 192 without.
  They come from `catch_up`: a verification waits up to 10 s for the earlier periods to be aimed, and the soak closes a gate each second. On cores that can't finish a round of
  searches between two forecasts, that is still so: 157 of 198 with this fix, beside 148 without. The open cycle's summary waits for that verification too.
  It was left, since a shorter wait would judge schedules on charge that is about to change, and a late result is within the promises.
- **What that left:** A tester's own load still showed it in 2 of 14 runs, with two busy cores and a gate about every 1.2 s. A far period's search went first again after a second of calm, and `catch_up` waited for every period and every later input.
- **Fix:** Only a running or next period that lacks scheduled outputs goes before summaries, and its search is for one period, not 96. An area's other searches queue among the summaries, one at a time.
  A verification waits for no far period, and for no input that came after it.
- **Cost:** On busy cores, a far period's wrong outputs stay withdrawn for longer, and a schedule is judged on the outputs that stand for such periods.
- **Test:** `crates/area/src/runner/tests/searches.rs` checks which searches are ordered, and what waits for them. Seeds 14, 91110 and 91111 of the soak hold. The tester's own load was not run again.
