# raw-admittance-load-turned-round

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** An inductive load gave Q.
- **Cause:** The importer adds YQ.
- **Fix:** It is taken off before the import.
- **Cost:** None.
- **Test:** `test_an_inductive_admittance_draws_reactive_power` in `tools/convert/test_sources.py`, which failed on the earlier converter.
  See [the design](../converter.md).
