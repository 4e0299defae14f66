# rare-tap-step-refusal

State: open. Rank 2.

- **Found by:** the developer of [certified-exchange-refused-for-tap-step](certified-exchange-refused-for-tap-step.md), on random substations that the fix had not been tuned on.
- **How it showed:** `dispatch` refused one of 47,616 certified series on the set's edge, for a tap step. That was in one of 1,984 substations, which has three busbars and steps of 1.7% in a band of 2%.
- **Cause:** The set is proved without the taps' test, and the trim that keeps outputs to that test is a search. It is chosen at a few voltages, and the guard's room for losses is an estimate. Which of these failed here was not traced.
- **Fix:** None. Changes to the search mended every case that was then known, and this one was found after the last of them. Only a proof of each busbar's trade within every cell would rule such cases out, and that was not tried.
- **Cost:** None. No unsafe outputs are given, and a running area doesn't use this search.
- **Test:** `a_rare_certified_exchange_is_still_refused` in `crates/summariser/tests/summaries/shared_exchange.rs`, an expected failure.
