# add-tie-ignores-feeder

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** `add-tie` with the two areas the right way round exited 0, and kept the wrong feeder.
- **Cause:** Either order counted as a repeat.
- **Fix:** It is refused, naming `set-feeder`, unless the tie has switched since. The command prints the real feeder. Letting it change the
  feeder was rejected, since a late copy could change it back.
- **Cost:** Log version 5.
- **Test:** `crates/ledger/tests/rules/transcripts/readings.txt`. The file failed when its commands were given the rules of log version 4;
  it stops at its first wrong line, so later lines were not seen to fail one by one.
