# reactive-study-ignores-capability-curve

State: fixed. Rank 2.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A plant whose curve allowed 30 Mvar could give 200 after a trip, so `reactive.csv` missed an overload and a low
  voltage.
- **Cause:** The study read only `Qmin` and `Qmax`.
- **Fix:** It takes `Role::q_range` at the plant's output after its response.
- **Cost:** None measured.
- **Test:** `a_capability_curve_limits_q_after_a_trip_as_a_plain_limit_does` in `crates/optimiser/tests/day/roles.rs` failed before the fix.
