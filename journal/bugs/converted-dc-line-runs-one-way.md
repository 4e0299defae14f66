# converted-dc-line-runs-one-way

State: fixed. Rank 2.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** 80 MW were falsely unserved.
- **Cause:** The exporter wrote a `PMIN` of 0.
- **Fix:** A VSC link runs both ways.
- **Cost:** None.
- **Test:** `test_a_vsc_link_is_a_dc_line_that_runs_both_ways` in `tools/convert/test_sources.py`, which failed on the earlier converter.
  See [the design](../converter.md).
