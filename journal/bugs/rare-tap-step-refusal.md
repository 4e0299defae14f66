# rare-tap-step-refusal

State: fixed. Rank 2.

- **Found by:** the developer of [certified-exchange-refused-for-tap-step](certified-exchange-refused-for-tap-step.md), on random substations that the fix had not been tuned on.
- **How it showed:** `dispatch` refused one of 47,616 certified series on the set's edge, for a tap step. That was in one of 1,984 substations, which has three busbars and steps of 1.7% in a band of 2%.
- **Cause:** One blend was kept across the band only if aiming afresh made a step jump between two extremes of the voltages. Here it made none. But with a third busbar inside the band, aiming found quite another blend.
- **Fix:** Wherever busbars may trade, every period looks for a blend to keep.
- **Cost:** `dispatch` trims in more periods of such areas. It is still a search, so nothing proves that no other case exists.
- **Test:** Substation 5954 in `no_certified_exchange_is_refused_for_a_tap_step`, in `crates/summariser/tests/summaries/shared_exchange.rs`, seen to fail without the fix.
