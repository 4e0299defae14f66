# successor-reports-overtaken-switch

State: fixed. Rank 3.

- **Found by:** a model developer, with the simulation's `--plant --rough --standby --first 10580 --seeds 1`.
- **How it showed:** After a takeover a tie was disputed, the outputs were withdrawn, and the area stayed on fallback.
- **Cause:** A standby keeps each switch that it is given until the registry has it. If the active copy missed one, and reported the next, the standby kept the
  older one for good, and reported it when it took over. In seed 10422 a cut-off copy's queue was overtaken in the same way.
- **Fix:** Either copy drops a switch once the registry has one that both came and is dated after it.
- **Cost:** The registry never hears of that switch, as with a single copy that was down.
- **Test:** `a_successor_reports_no_switch_that_a_later_one_has_overtaken` in `crates/simulation/tests/seeds.rs` plays those seeds, which failed without the fix.
