# dispute-freezes-fallback

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** During a dispute, readings of 4, 5 and 6 MW gave three schedules at 3.
- **Cause:** The area passed over every reading while a tie was disputed.
- **Fix:** Readings are declared whole and never edited, and the registry derives the figure (`crates/ledger/src/fallback.rs`). The script's
  report was moved by 2 s, as in `set-feeder-moves-twice`.
- **Cost:** None.
- **Test:** `readings_count_while_a_tie_is_disputed` in `crates/area/tests/ties`, seen to fail on `0e0760a`.
