# held-firm-below-least

State: fixed. Rank 2.

- **Found by:** a model that [reviewed the verifier](../verifier-review.md).
- **How it showed:** `check` said that a set of 0.1.0 holds, though no point of it could be dispatched.
- **Cause:** To hold a plant at its firm power widened its range below its least output.
- **Fix:** Such a summary is outdated.
- **Cost:** None.
- **Test:** `a_first_release_summary_that_holds_a_plant_below_its_least_is_outdated` in `crates/flexgate/tests/upgrade/files.rs`.
