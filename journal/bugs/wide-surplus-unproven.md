# wide-surplus-unproven

State: open. Rank 1.

- **Found by:** a developer (a model), with the optimiser alone.
- **How it showed:** `cargo run -p flexgate-scheduler --example stand_ins -- --case CASE --areas 380 --periods 6 --load 0.31`, on PGLib's `case1354_pegase`, ends `Failed`, with no limit on time. The areas can take up 98% of the surplus. By the code, all of them then go on fallback, or the cycle is skipped first. At a load of 0.25 there is a schedule.
- **Cause:** The periods take steps of about 2% for long, and all six solves end with no proof that the rest of the violation is unavoidable.
  It needs no large grid. The generated one shows it with 48 areas (36 buses), once its plants must run, in a narrow band just past the surplus that the areas can take up. The table gives the surplus as a share of the areas' peaks, and in brackets the MVA left unserved.

  | Areas | Schedule | `Failed` | Schedule |
  |---|---|---|---|
  | 48 | 0.425 (0) | 0.43 (9) | 0.435 (36) |
  | 100 | 0.43 (0) | 0.44 (21) | 0.46 (109) |

  With branches three times as strong it also failed at 48, 100 and 380 areas, so congestion is unlikely to be the cause. Each failure used all 70 steps. None of 28 such days with 16 or 32 areas failed, but only one of them lay below the band. A guess from the code: `Standing::is_solved` wants the gap within a share of the penalty, so the smaller the violation, the tighter the proof must be.
- **Fix:** None. With 156 steps, a third of the penalty stayed unproven. Higher first barriers gave longer steps, but no proof.
- **Cost:** None.
- **Test:** `a_surplus_just_past_what_the_areas_can_take_still_defeats_the_solve`, in `crates/optimiser/tests/day/surplus.rs`, is expected to fail. It ends as the PGLib case does, but nothing shows that one fix mends both, so rerun that case too. 200 small made-up grids with such a surplus had all got a schedule.
