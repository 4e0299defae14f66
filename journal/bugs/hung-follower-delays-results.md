# hung-follower-delays-results

State: open. Rank 3.

- **Found by:** a model tester, on 0.6.0.
- **How it showed:** With one follower's disk hung, the last result came 2.7 s after the gate, against 0.15. A fault may add 2 s.
- **Cause:** A follower says that it serves until it has been behind for 2 s, so its areas hear of the gate only then.
- **Tried:** None yet.
- **Test:** `tests/bugs/serving/hung-follower-delays-results.py`, an expected failure.
