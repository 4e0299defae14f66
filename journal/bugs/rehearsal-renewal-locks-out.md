# rehearsal-renewal-locks-out

State: fixed. Rank 2.

- **Found by:** a model tester, on `215113ca`.
- **How it showed:** A console fell due while it was lent to a rehearsal. The live cluster then denied it.
- **Cause:** The rehearsal renewed it, so only that log had the record.
- **Fix:** A rehearsal renews nothing. The replica refuses, so this holds for any client.
- **Cost:** Renewal can't be rehearsed.
- **Test:** `tests/bugs/cluster/rehearsal-renewal-locks-out.py`, which fails on `215113ca`. The tester's waited for the rehearsal to renew. This one takes a refusal too, and then demands a renewal by the live cluster.
