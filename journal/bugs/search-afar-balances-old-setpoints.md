# search-afar-balances-old-setpoints

State: fixed. Rank 1.

- **Found by:** a developer (a model), when a wider search made `so_does_every_day_with_ramps` fail.
- **How it showed:** A schedule stated no violation, and was 0.096 MW out of balance. It was not shown on a running scheduler.
- **Cause:** After a search afar, periods that it had not bettered kept iterates with the areas' earlier setpoints. With ramps, the periods were joined from those iterates,
  and the result passed for a dispatch of the new setpoints.
- **Fix:** Those iterates take the new exchanges.
- **Cost:** None.
- **Test:** Seed 82 of `so_does_every_day_with_ramps` in `crates/optimiser/tests/day/seeded.rs`.
