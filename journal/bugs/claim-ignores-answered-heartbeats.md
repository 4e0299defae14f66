# claim-ignores-answered-heartbeats

State: open. Rank 3.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** With slow disks, a second copy took over though the leader had just answered the first.
- **Cause:** The leader collects no notes while its `CallRoll` is written.
- **Test:** `tests/bugs/cluster/claim-ignores-answered-heartbeats.py`, an expected failure.
