# fallen-forecast-gets-200

State: fixed. Rank 1.

- **Found by:** a model tester, on the first form of [documents](../area-documents.md). No release had it.
- **How it showed:** A feed whose forecasts all start at midnight lost count. Each got 200, and the old rows stood.
- **Cause:** Only a later start counted as a sign of that.
- **Fix:** A later end is enough. So is a latest reading whose store a higher revision's bad row idles.
- **Test:** `a_fallen_feed_is_told_though_a_part_of_its_document_counts` in `crates/area/src/runner/tests/queues.rs`.
