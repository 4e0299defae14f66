# console-refuses-metrics

State: fixed. Rank 3.

- **Found by:** a model tester, on 0.4.0.
- **How it showed:** The console exited on the key `metrics`, which the manual gives every process.
- **Cause:** It had no such key.
- **Fix:** It serves `/health` and one gauge.
- **Cost:** A ping of each replica every 5 s, if the key is set.
- **Test:** `tests/bugs/reports/console-refuses-metrics.py`, which failed without the fix.
