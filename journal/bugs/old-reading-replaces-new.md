# old-reading-replaces-new

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** A sender's retry of a reading from 90 minutes before replaced a newer one.
- **Cause:** The last delivery won, so that no wrong date could stick.
- **Fix:** The registry refuses an earlier reading, unless the one that stands was dated in the future when it came.
- **Cost:** Log version 5. A client that relied on the last declaration winning must date it no earlier.
- **Test:** `crates/ledger/tests/rules/transcripts/readings.txt`. The file failed when its commands were given the rules of log version 4;
  it stops at its first wrong line, so later lines were not seen to fail one by one. `crates/ledger/tests/rules/fallbacks.rs` checks 4,000
  seeded orders against the true exchange, and failed under the old rules.
- **Its script** began with a reading of the present, and then needed an older one to replace it. Its first reading is now dated earlier.
