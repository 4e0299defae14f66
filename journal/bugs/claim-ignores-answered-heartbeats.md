# claim-ignores-answered-heartbeats

State: fixed. Rank 3.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** With slow disks, a second copy took over though the leader had just answered the first.
- **Cause:** The leader collected no notes while its `CallRoll` was written.
- **Fix:** It listens meanwhile, and judges a claim by its own uncollected notes too.
- **Cost:** None. After 8 s of silence, a heartbeat that a follower answers can still lose to a claim within the same round.
- **Test:** `tests/bugs/cluster/claim-ignores-answered-heartbeats.py`.
