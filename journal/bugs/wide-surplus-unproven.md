# wide-surplus-unproven

State: fixed. Rank 1.

- **Found by:** a developer (a model), with the optimiser alone.
- **How it showed:** `cargo run -p flexgate-scheduler --example stand_ins -- --case CASE --areas 380 --periods 6 --load 0.31`, on PGLib's `case1354_pegase`, ended `Failed`, with no limit on time. The areas can take up 98% of the surplus. By the code, all of them then go on fallback, or the cycle is skipped first. At a load of 0.25 there is a schedule.
  It needs no large grid. The generated one shows it with 48 areas (36 buses), once its plants must run, in a narrow band just past the surplus that the areas can take up. The table gives the surplus as a share of the areas' peaks, and in brackets the MVA left unserved.

  | Areas | Schedule | `Failed` | Schedule |
  |---|---|---|---|
  | 48 | 0.425 (0) | 0.43 (9) | 0.435 (36) |
  | 100 | 0.43 (0) | 0.44 (21) | 0.46 (109) |

- **Cause:** The steps never converged. Prices were as negative as the penalty, 500 to 500,000 times an ordinary one, so losses paid and the problem was that steeply concave. The areas' damping suited ordinary prices, and they swung by MW at each step. A period was damped only just enough to mend its matrix, which left it near singular. Meanwhile the barrier fell, until areas could take only 1% of a step. The first guess, that the proof was too strict, was wrong, and its rule stands.
- **Fix:** `joint/surplus.rs`. Under a surplus, periods and areas are damped in proportion to the price, and the barrier waits for the gradients. A stricter solve with no schedule yet may take 200 steps.
  In a prototype, on 14 days in the band, 42 of 54 solves failed before. With only two of the three parts, 10 or 11 did, and with all three none.
  A constant damping mended the band, but crawled on 3 of the 200 days of `the_slightest_violation_gets_a_schedule`, so each failed proof now eases it. A damping of up to twice the price was too slow on the PGLib case, and a barrier five times higher never came down.
- **Cost:** More steps for a surplus, and other setpoints on days that have one.
- **Test:** `a_surplus_just_past_what_the_areas_can_take_gets_a_schedule`, in `crates/optimiser/tests/day/surplus.rs`, was the expected failure before the fix. The PGLib case now ends with a schedule, after 96 steps and 31 s on 14 busy cores. On two it took 146 s with no haste, and was not tried against the deadline. A much narrower band remains: [slight-overload-unproven](slight-overload-unproven.md).
