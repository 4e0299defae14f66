# import-ignores-enforced-limits

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** Under a saved `enforce_p_lims`, a series past `max_p_mw` was imported unclipped.
- **Cause:** Only the static figure was compared with the bounds.
- **Fix:** `import` refuses by name a series of P or Q that the option would clip, as the reader does a static figure.
- **Cost:** None.
- **Test:** `a_series_that_a_saved_option_would_clip_is_refused` in `crates/grid/tests/inputs/import.rs`. Seen to fail without the fix.
