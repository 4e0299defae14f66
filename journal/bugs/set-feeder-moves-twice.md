# set-feeder-moves-twice

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** Settling a dispute without `--at` left fallbacks of 3.525 and 0.449 MW, where the meters read 3 and 1.
- **Cause:** Two parties rewrote a fallback's base: the area split each reading by the ties of the moment, and the registry moved sections
  in it.
- **Fix:** Readings are declared whole and never edited, and the registry derives the figure (`crates/ledger/src/fallback.rs`). An undated
  order on a disputed tie corrects the last switch. The script made its dispute with an exact copy of a known switch, which is now a repeat,
  so its report was moved by 2 s.
- **Cost:** Log version 5.
- **Test:** `crates/ledger/tests/rules/transcripts/readings_and_disputes.txt`. The file failed when its commands were given the rules of log
  version 4; it stops at its first wrong line, so later lines were not seen to fail one by one.
