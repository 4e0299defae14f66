# python-second-silent-replica

State: fixed. Rank 3.

- **Found by:** a model tester, on the real programs.
- **How it showed:** With two of five replicas paused, a call of the Python client took 9.1 s, though it should leave each after 3 s.
- **Cause:** A call that runs out of time gets twice as long at the next replica, and so did the handshake there.
- **Fix:** A handshake always gets 3 s. The tester's script now takes 6.1 s.
- **Cost:** None. A replica that falls silent just after its handshake still gets the longer time.
- **Test:** `test_a_second_silent_replica_costs_no_more_than_the_first` in `clients/python/test_client.py`, seen to fail without the fix.
