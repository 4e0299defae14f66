# raw-switched-shunt-not-as-saved

State: fixed. Rank 1.

- **Found by:** a model tester, on the rewritten converter. No release has it.
- **How it showed:** A shunt that was saved at 37 Mvar came out at 50, and the check of flows passed.
- **Cause:** The importer takes the nearest step, and the check compares with what was imported.
- **Fix:** The saved value becomes the only step before the import.
- **Cost:** None.
- **Test:** `a_switched_shunt_stays_as_saved_between_or_beyond_its_steps` in `tools/convert/test_sources.py`, which failed without the fix.
