# unseen-release-costs-summary

State: fixed. Rank 3.

- **Found by:** a model tester, as a lead from reading the code.
- **How it showed:** An area that was revoked and released during a cut stayed on fallback for that cycle.
- **Cause:** It saved its summary again only after a new enrolment had withdrawn it.
- **Fix:** It also does so when it is active and its summary is stale from a revocation.
- **Cost:** None.
- **Test:** `a_revocation_and_release_that_a_cut_hid_cost_no_summary` in `crates/area/tests/ties`, seen to fail with the fix taken out.
