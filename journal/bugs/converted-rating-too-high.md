# converted-rating-too-high

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** Schedules loaded branches of the source to 190 to 250%.
- **Cause:** The exporter took one side's limit at side 1's voltage, and skipped limits in MW.
- **Fix:** The least of all limits counts, each at its own voltage, and else `ratedS`.
- **Cost:** A limit in MW is kept as one in MVA.
- **Test:** `test_a_rating_is_the_least_limit_at_its_own_voltage` in `tools/convert/test_sources.py`, which failed on the earlier converter.
  See [the design](../converter.md).
