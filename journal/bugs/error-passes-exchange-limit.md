# error-passes-exchange-limit

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** A set reached an import limit of 6 MW, which the stated errors made 6.4 MW.
- **Cause:** The checker cut the set at the limit itself. A fallback was judged likewise.
- **Fix:** The prover bounds how far the error moves each part of the exchange, and the cut and the fallback's judge leave that room. [The argument](../../docs/internals/certificate.md#forecast-error) uses the gains between two states of the tube. At first the centres left only an estimate of the room, and 6 of 500 random small areas lost their summary, so near a limit they now ask the prover. In 1,300 such areas, no dispatch passed any limit under sampled and worst-case errors.
- **Cost:** A set stops short of the limit by the loads' error and, unless its period is firm, by the plants' whole shortfall, even where they are curtailed. In the tester's case it ends at 3.4 MW, where 5.6 would hold. An earlier release's summary that lacks this room still checks, with a warning.
- **Test:** `limits_on_the_exchange_hold_under_the_worst_stated_error` in `crates/summariser/tests/summaries/feasible.rs`, seen to fail without the fix. So were `a_fallback_leaves_room_for_error_at_a_limit_on_the_exchange` and `a_centre_leaves_the_room_that_the_prover_takes_at_a_limit_on_the_exchange`. `crates/certificate/tests/shapes/` holds the bound against the worst error.
