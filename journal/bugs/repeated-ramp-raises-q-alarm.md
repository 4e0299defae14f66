# repeated-ramp-raises-q-alarm

State: fixed. Rank 3.

- **Found by:** a model tester, after [the case's ramps were first read](no-rate-a-hides-overload.md).
- **How it showed:** A schedule on RTS-GMLC raised the alarm "changes Q faster than ramp_q", though it was right.
- **Cause:** That case repeats each unit's MW a minute in all four ramp columns. The first three were read as one figure, but the fourth was still taken for Mvar a minute.
- **Fix:** A `ramp_q` that equals the other three states no limit on Q.
- **Test:** The row `1 1 1 1` of `the_cases_ramps_are_kept_unless_a_unit_has_its_own_and_ramp_q_is_not_passed_in_silence`, in `crates/scheduler/src/plan/tests.rs`.
