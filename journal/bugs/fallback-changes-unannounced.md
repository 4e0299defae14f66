# fallback-changes-unannounced

State: fixed. Rank 3.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** `changed_only` missed an area whose fallback moved with its neighbour's figure.
- **Cause:** A declaration raised only the declaring area's revision.
- **Fix:** It raises that of each neighbour whose fallback it moves.
- **Cost:** Log version 5.
- **Test:** `crates/ledger/tests/rules/transcripts/readings.txt`. The file failed when its commands were given the rules of log version 4;
  it stops at its first wrong line, so later lines were not seen to fail one by one.
