# retired-shown-on-fallback

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** The console and `status` counted a retired area as on fallback for ever, as if revoked, with its MW and the results that it could no longer report.
- **Cause:** They read its `basis`, and not its standing.
- **Fix:** The console shows it as retired, with no alarms. `status` counts it apart, and `explain` says that gates leave it out.
- **Cost:** None.
- **Test:** `test_a_retired_area_is_on_no_fallback` in `crates/console/browser/test_surroundings.py`, seen to fail without the fix.
