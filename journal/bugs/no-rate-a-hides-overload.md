# no-rate-a-hides-overload

State: fixed. Rank 1.

- **Found by:** a model tester, on `28777fa1`.
- **How it showed:** A line with a `rateA` of 0, a `rateB` of 90 and a `rateC` of 100 was scheduled at 150 MW, with no alarm. A `ramp_30` of 30 MW allowed steps of 121 MW.
- **Cause:** The scheduler read only `rateA` for the intact grid, and no ramp of the case.
- **Fix:** A missing `rateA` is the lesser emergency rating, as in an area. The slowest of `ramp_agc`, `ramp_10` and `ramp_30` is a ramp, unless `units.csv` has one. RTS-GMLC
  repeats its MW a minute in all three columns, which read by the book would make its plants 30 times too slow, so three equal figures are read that way.
  Two limits are still not kept, and a schedule that passes one raises an alarm: `ramp_q`, and an emergency rating under `rateA`, which may be another season's.
  Angle limits, capability curves and DC lines were kept already, and tables that aren't modelled were refused.
- **Cost:** A case that states such limits may get a dearer schedule, and one with ramps a slower solve.
- **Test:** `an_emergency_rating_stands_in_for_rate_a_and_one_under_it_is_not_passed_in_silence` and `the_cases_ramps_are_kept_unless_a_unit_has_its_own_and_ramp_q_is_not_passed_in_silence`, in `crates/scheduler/src/plan/tests.rs`.
