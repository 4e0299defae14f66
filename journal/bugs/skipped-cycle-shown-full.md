# skipped-cycle-shown-full

State: fixed. Rank 2.

- **Found by:** a model tester, in a browser, on `0e0760a`.
- **How it showed:** After a skipped cycle an area was shown as full, while its outputs said hold.
- **Cause:** Only a schedule could put an area on fallback in the console.
- **Fix:** After a skip every area is shown on fallback, with that cause.
- **Cost:** None.
- **Test:** `test_after_a_skip_every_area_is_shown_to_hold` in `crates/console/browser/test_surroundings.py`, seen to fail without the fix.
