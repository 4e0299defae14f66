# mvar-reported-as-mw

State: fixed. Rank 2.

- **Found by:** a tester (a model), with a drill on two buses.
- **How it showed:** A lack of 50 Mvar was reported as 50 MW unserved and 50 MW of overload.
- **Cause:** Each bus's imbalance was taken in MVA, and the header called the sum MW.
- **Fix:** Each violation has its kind, element, period and unit, and every figure and alarm comes from that list. See [the format](../schedule-findings.md).
- **Cost:** The header's `overload_mw` is 0 where only Mvar are lacking, so whoever watches it must also watch `unserved_mvar`.
- **Test:** `a_shortage_of_reactive_power_is_reported_in_mvar_alone`, in `crates/optimiser/tests/day/by_hand.rs`, and `violations_are_listed_with_their_element_period_and_unit`, on a running scheduler.
