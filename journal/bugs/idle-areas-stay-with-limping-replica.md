# idle-areas-stay-with-limping-replica

State: open. Rank 3.

- **Found by:** a model tester, on 0.6.0.
- **How it showed:** Idle areas were still with a limping replica after 20 s, and moved only at the gate. That once delayed the results by 1.1 s.
- **Cause:** A heartbeat's answer says that the replica serves, even if it limps. The client then sends no pings.
- **Tried:** None yet.
- **Test:** `tests/bugs/serving/idle-areas-stay-with-limping-replica.py`, an expected failure.
