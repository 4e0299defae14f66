# config-takes-any-tolerance

State: fixed. Rank 3.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** An area's config took a `tolerance` of 0, -1, `nan` or `inf`, which `summarize` refuses.
- **Cause:** Only the command line checked it.
- **Fix:** An area doesn't start unless it is from 0.001 to 0.5.
- **Cost:** Such a config must be changed.
- **Test:** `a_tolerance_that_summarize_refuses_is_refused` in `crates/area/src/runner/tests/in_force.rs`, seen to fail with the fix taken out.
