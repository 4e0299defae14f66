# trial-spares-stop-live

State: open. Rank 3.

- **Found by:** a model tester, on `64223a7`.
- **How it showed:** Spares 4 and 5 still held a trial cluster of 3, 4 and 5. Live replica 3 exited after each start, the others kept electing, and `add-replica` gave no answer. No loss was seen. On 0.2.0 the live ones run on, but replica 4 wrongly gets a vote.
- **Cause:** Clusters are told apart only by their numbers, and a running replica follows a leader that is not among its members.
- **Fix:** None. It needs a name for each cluster in every message between replicas.
- **Cost:** None.
- **Test:** `tests/bugs/history/trial-spares-stop-live.py`. It is an expected failure.
