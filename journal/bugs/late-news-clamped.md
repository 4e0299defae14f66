# late-news-clamped

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** A reading of 4.90 MW became 5.00, the limit, on late news of a switch.
- **Cause:** The base was corrected by figures that had already been clamped.
- **Fix:** Readings are declared whole and never edited, and the registry derives the figure (`crates/ledger/src/fallback.rs`).
- **Cost:** Log version 5.
- **Test:** `crates/ledger/tests/rules/transcripts/readings.txt`. The file failed when its commands were given the rules of log version 4;
  it stops at its first wrong line, so later lines were not seen to fail one by one.
