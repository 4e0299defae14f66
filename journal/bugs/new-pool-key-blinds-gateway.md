# new-pool-key-blinds-gateway

State: fixed. Rank 2.

- **Found by:** a model tester, on `3027a093`.
- **How it showed:** After the pool's key was changed by the manual, a gateway had no area until it was restarted.
- **Cause:** It read the key once.
- **Fix:** It reads the key with the settings, every second, and off its one thread.
- **Cost:** None.
- **Test:** `tests/bugs/gateway/new-pool-key-blinds-gateway.py`, which fails on 0.6.0.
