# cut-off-scheduler-serves-old-outputs

State: fixed. Rank 2.

- **Found by:** a model tester, on `d048e761`.
- **How it showed:** One of two schedulers was cut off, and the other published cycle 2. The first went on answering `GET /outputs/generators.csv` with 200 and cycle 1's file, so a reader that fails over on 503 stayed with it.
- **Cause:** It compared its files with the last cycle that it had heard of.
- **Fix:** Each `GET` asks the registry whether a later cycle has ended.
- **Cost:** One small read for each request, and 503 while the whole registry is down. A scheduler can't tell that from being cut off. The files stay in its folder.
- **Test:** `tests/bugs/gateway/cut-off-scheduler-serves-old-outputs.py`.
