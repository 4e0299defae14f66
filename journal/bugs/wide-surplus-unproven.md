# wide-surplus-unproven

State: open. Rank 1.

- **Found by:** a developer (a model), with the optimiser alone.
- **How it showed:** `cargo run -p flexgate-scheduler --example stand_ins -- --case CASE --areas 380 --periods 6 --load 0.31`, on PGLib's `case1354_pegase`, ends `Failed`, with no limit on time. The areas can take up 98% of the surplus. By the code, all of them then go on fallback, or the cycle is skipped first. At a load of 0.25 there is a schedule.
- **Cause:** The periods take steps of about 2% for long, and all six solves end with no proof that the rest of the violation is unavoidable.
- **Fix:** None. With 156 steps, a third of the penalty stayed unproven. Higher first barriers gave longer steps, but no proof.
- **Cost:** None.
- **Test:** None yet. 200 small made-up grids with such a surplus all got a schedule.
