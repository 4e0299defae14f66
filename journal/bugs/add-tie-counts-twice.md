# add-tie-counts-twice

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** After `add-tie`, the feeder's fallback was 3.551 MW where its meter read 3.
- **Cause:** Its base already held the section, and it declared nothing while its config lacked the tie.
- **Fix:** Readings are declared whole and never edited, and the registry derives the figure (`crates/ledger/src/fallback.rs`). A reading
  from before the tie was added holds the section, and the meter no longer waits for the config.
- **Cost:** Log version 5.
- **Test:** `crates/ledger/tests/rules/transcripts/readings.txt`. The file failed when its commands were given the rules of log version 4;
  it stops at its first wrong line, so later lines were not seen to fail one by one.
