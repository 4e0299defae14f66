# imbalance-hides-angle-excess

State: fixed. Rank 3.

- **Found by:** a developer (a model), while making the console name each kind of violation.
- **How it showed:** A schedule that passed an angle limit, and failed to balance by more, raised an alarm for the imbalance alone.
- **Cause:** `overload_mw` is the larger of the two. The console then reads the overload from the header's congested branches, which listed only ratings.
- **Fix:** A branch that passes an angle limit is listed too, with a rating of 0 and the excess as its peak. A new figure in the header would have changed the form of every delivery.
- **Cost:** A program that divides by a listed `rating_mva` must expect 0.
- **Test:** `crates/scheduler/src/congestion.rs`, `a_larger_imbalance_hides_no_excess_over_an_angle_limit`, which failed with ratings alone.
