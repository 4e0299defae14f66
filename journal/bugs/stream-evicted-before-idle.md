# stream-evicted-before-idle

State: fixed. Rank 3.

- **Found by:** a model tester, on 0.6.0.
- **How it showed:** At a full port, the pool's `/events` was cut before 127 idle connections.
- **Cause:** A connection counted as idle once its answer's headers were made.
- **Fix:** It is busy until the body ends.
- **Cost:** None.
- **Test:** `tests/bugs/gateway/stream-evicted-before-idle.py`.
