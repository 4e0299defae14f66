# python-short-timeout-sticks

State: fixed. Rank 2.

- **Found by:** a model tester. `0e0760a` has the same code.
- **How it showed:** A Python client with `timeout_s=2` kept calling a paused replica, and every call failed, though two others served.
- **Cause:** A call that had run out of time raised its error before it moved to the next replica.
- **Fix:** It moves first.
- **Cost:** None.
- **Test:** `test_a_call_that_runs_out_of_time_still_leaves_its_replica` in `clients/python/test_client.py`, seen to fail without the fix.
