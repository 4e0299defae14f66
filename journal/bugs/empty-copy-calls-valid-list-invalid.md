# empty-copy-calls-valid-list-invalid

State: fixed. Rank 2.

- **Found by:** a model tester, on the first form of [documents](../area-documents.md). No release had it.
- **How it showed:** An empty standby answered a valid list with 422, and kept it.
- **Cause:** It answered by its own trial of its first files.
- **Fix:** A waiting copy's own verdicts answer nothing that is kept.
- **Test:** `an_empty_standby_calls_no_document_invalid` in `crates/area/src/runner/tests/queues.rs`.
