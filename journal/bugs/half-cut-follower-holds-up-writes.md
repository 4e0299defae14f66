# half-cut-follower-holds-up-writes

State: open. Rank 3.

- **Found by:** a model tester, on 0.6.0.
- **How it showed:** One follower of five replicas reached only the leader. A summary that was sent to it took 3.3 s in place of 0.2, and it passed `/health`.
- **Cause:** A follower serves if it hears the leader, even if it can get no payload onto a majority. Each write waits for its copies to fail.
- **Tried:** None yet.
- **Test:** `tests/bugs/serving/half-cut-follower-holds-up-writes.py`, an expected failure.
