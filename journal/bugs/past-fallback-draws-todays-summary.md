# past-fallback-draws-todays-summary

State: fixed. Rank 3.

- **Found by:** a model tester, on `59979ae`.
- **How it showed:** The link from a past schedule's fallback drew the area's newest summary.
- **Cause:** The page fell back to the newest version, whichever cycle was asked for.
- **Fix:** A cycle that named no summary draws none.
- **Cost:** None.
- **Test:** `test_a_fallback_is_shown_and_explained`, in `crates/console/browser`.
