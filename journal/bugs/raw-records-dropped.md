# raw-records-dropped

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A load behind a breaker, and distributed generation, were missing.
- **Cause:** The importer skips those records.
- **Fix:** They are rewritten before the import, and any record that has no element is refused.
- **Cost:** Induction machines and impedance corrections are refused.
- **Test:** `test_version_35_keeps_its_breakers_and_distributed_generation` in `tools/convert/test_sources.py`, which failed on the earlier
  converter. See [the design](../converter.md).
