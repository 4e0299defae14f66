# python-long-wait-fails

State: fixed. Rank 3.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** A `Watch` with the documented wait of 60 s raised `DEADLINE_EXCEEDED` after 45 s, on a healthy cluster.
- **Cause:** An attempt's time took no account of `wait_ms`.
- **Fix:** An attempt lasts at least a second longer than its wait, and the client's own timeout begins after it.
- **Cost:** During a long wait, a silent replica is left only once the wait is over.
- **Test:** `test_a_wait_may_outlast_the_clients_patience` in `clients/python/test_client.py`, seen to fail without the fix.
