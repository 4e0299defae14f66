# raw-classic-link-q-made-up

State: fixed. Rank 1.

- **Found by:** a model tester, on the rewritten converter. No release has it.
- **How it showed:** A rectifier that absorbs 17 Mvar came out at 56.
- **Cause:** The importer's power factor is a guess that ignores the operating point.
- **Fix:** The bridge equations give it, from the saved voltage, tap and current, with the angle kept in its range.
- **Cost:** None.
- **Test:** `a_classic_link_is_no_load_and_absorbs_what_its_angles_say` in `tools/convert/test_sources.py`, which failed without the fix.
