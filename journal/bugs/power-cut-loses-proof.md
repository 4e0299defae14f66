# power-cut-loses-proof

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** A power cut 7 s after a submit left the named summary `unverifiable`, with no archive.
- **Cause:** Neither the proof nor its pages were synced.
- **Fix:** Both are, before the submit. A full summary gives up its turn first.
- **Cost:** For each summary, a sync of each file of pages, of their folder, of the proof and of its folder, before it can be sent.
- **Test:** `crates/proofs/src/store.rs`, `a_saved_proof_outlasts_a_power_cut`. It failed with the fix taken out. For the pages, `tests/bugs/inputs/power-cut-loses-proof.py`, which shows the bug on `0e0760a`.
