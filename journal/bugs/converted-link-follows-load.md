# converted-link-follows-load

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** The load profile halved a classic link's export.
- **Cause:** Links, batteries and boundary lines were added to `Pd`.
- **Fix:** They are DC lines and generators with fixed P.
- **Cost:** They keep their saved power all day.
- **Test:** `test_a_classic_link_is_no_load` in `tools/convert/test_sources.py`, which failed on the earlier converter. See [the
  design](../converter.md).
