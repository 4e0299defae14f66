# subfolder-document-goes-unseen

State: fixed. Rank 1.

- **Found by:** a model tester, on the first form of [documents](../area-documents.md). No release had it.
- **How it showed:** `grid/network@7.m` and its marker got no answer and no alarm, and the old ratings stayed.
- **Cause:** Only the folder itself was listed.
- **Fix:** The network's subfolder is listed too. A folder outside may be shared, so nothing is taken from there.
- **Test:** `a_network_in_a_subfolder_is_delivered_there` in `crates/area/src/runner/tests/queues.rs`.
