# outer-facets-hang-console

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** Summaries with 150,000 `outer` facets were saved, and the console then answered nothing for over 38 s.
- **Cause:** The registry didn't count `outer`, and the console did quadratic work on it on the runtime's own threads.
- **Fix:** A period may have 512 facets in `outer`. The console measures summaries on a blocking thread, since larger ones may already be stored.
- **Cost:** None. This program's summaries have far fewer.
- **Test:** The case "outer bound" of `a_summary_beyond_the_enrolment_is_not_stored_and_raises_an_alarm` in `crates/registry/tests/api/containment.rs`, seen to fail without the fix.
