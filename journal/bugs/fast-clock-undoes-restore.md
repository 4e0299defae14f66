# fast-clock-undoes-restore

State: fixed. Rank 1.

- **Found by:** a model tester, on this round's fixes.
- **How it showed:** A replica's clock was an hour fast at a `force-join`. After a later restore, one old disk returned, and a version saved since was lost on all three.
- **Cause:** An era is taken from one replica's clock, and the backup doesn't know of it.
- **Fix:** An era takes the lower median of the clocks of those that answer, and is above their landmarks. `restore` reads no clock, since the first start begins an era anyway.
  An era can still be misdated if half of those clocks are wrong. That matters only if the key folders are lost too, and an old disk then returns.
- **Cost:** None.
- **Test:** `an_era_from_a_fast_clock_never_undoes_a_later_restore` in `crates/simulation/tests/scenarios/backups.rs`, seen to fail without the fix.
