# returning-copy-keeps-proof

State: fixed. Rank 1.

- **Found by:** a model tester, in a soak of a pool under faults, on `b73989cf`.
- **How it showed:** An active machine failed just after saving a summary, which the gate then named. It returned as the standby with the proof in `state/proofs`, and that reached neither archive.
- **Cause:** Only an active copy archived, and a leaving copy didn't look at its state.
- **Fix:** A waiting copy asks the registry about each proof of its own making, and archives those that a schedule names (`pair/settling.rs`). Its answer to the manifest has the active copy collect them. A copy leaves only once each proof is archived, spent or with the named copies. A proof whose only disk is lost before its machine returns is still lost.
- **Cost:** One or two reads of the registry when a copy begins to wait.
- **Test:** `tests/bugs/saved/returning-copy-keeps-proof.py`, and `whatever_a_copy_lacks_is_told_and_never_lost` in `crates/simulation`.
