# converted-dc-link-makes-power

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A link's two ends gave 500 MW from nothing.
- **Cause:** The exporter wrote two generators unless both ends held a voltage.
- **Fix:** Every link is one `dcline`.
- **Cost:** Its losses are exact only at its rating.
- **Test:** `test_a_vsc_link_is_a_dc_line_that_runs_both_ways` in `tools/convert/test_sources.py`, which failed on the earlier converter.
  See [the design](../converter.md).
