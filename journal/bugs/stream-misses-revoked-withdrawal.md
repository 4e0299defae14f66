# stream-misses-revoked-withdrawal

State: fixed. Rank 1.

- **Found by:** a model tester, on 0.6.0.
- **How it showed:** 48 areas were revoked and withdrew their files. For up to 11 the pool's stream said only `lost`, so its reader kept the withdrawn rows.
- **Cause:** The process's exit raced its last event, and the machine made up a withdrawal only for a stop or a retirement.
- **Fix:** While no process answers, the machine reads the output files. The made-up withdrawal is gone. [The design](../pool-says-what-it-knows.md).
- **Cost:** A stopped area's withdrawal comes up to 0.2 s later, after a `lost`. Each reader costs one reading of the files a second for each area with no process.
- **Test:** `tests/bugs/gateway/stream-misses-revoked-withdrawal.py` and `tests/bugs/gateway/stream-ends-with-files.py`.
