# small-forecast-move-voids-result

State: fixed. Rank 2.

- **Found by:** a model tester, on [the bound on verification](../bounded-verification.md). No release has it.
- **How it showed:** A forecast moved within the stated errors just after a schedule. One of four areas on a core reported `unverifiable`, where it used to pass.
- **Cause:** Only the first try was spared the bound. The blends that let the exchange move come after two mending searches, which spent the time. Our own trial of a small move had six areas that needed no such try.
- **Fix:** Every try that mends nothing runs to its end.
- **Test:** `tests/bugs/outputs/small-forecast-move-voids-result.py`, and `a_move_within_the_errors_passes_with_no_time_for_mending` in `crates/summariser/tests/summaries/mending.rs`.
