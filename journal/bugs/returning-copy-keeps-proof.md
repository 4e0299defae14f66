# returning-copy-keeps-proof

State: open. Rank 2.

- **Found by:** a model tester, in a soak of a pool under faults, on `b73989cf`.
- **How it showed:** An active machine was paused or killed within 50 ms of saving a summary, which the gate then named. The standby took over without that proof, and reported `unverifiable`.
  The first machine returned as the standby, with the proof in `state/proofs`, and it reached neither archive. In two seeds that disk was wiped or rolled back about half a minute later, and the proof was gone.
- **Cause:** By reading and by the logs: only an active copy archives, and a standby doesn't pass its proofs to the active copy.
- **Fix:** None. The schedule, the summary and the result are in the registry, and only `audit --proof` and `reprove` need the proof. A copy could archive what it holds before it becomes a standby.
- **Test:** `tests/bugs/saved/returning-copy-keeps-proof.py`.
