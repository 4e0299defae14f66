# narrow-uplink-never-saves

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** An area on a 256 kbit/s link never saved its 170 kB summary.
- **Cause:** That of [fan-in-starves-schedulers](fan-in-starves-schedulers.md), for an upload.
- **Fix:** The same. An upload's progress is the bytes that the far machine has acknowledged, while more are waiting.
- **Cost:** The same. A TCP proxy on the near side of the narrow link hides that progress.
- **Test:** `tests/bugs/serving/narrow-uplink-never-saves.py`, which failed on `0e0760a`, and the same Rust test.
