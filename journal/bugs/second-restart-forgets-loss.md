# second-restart-forgets-loss

State: fixed. Rank 1.

- **Found by:** a model tester, on the fix of `snapshot-keeps-old-account`.
- **How it showed:** An area found that its state was old, saved a summary and restarted. The old record counted again, and it passed for 0.261 MWh of 0.116.
- **Cause:** The loss was saved only with the next change of outputs.
- **Fix:** It is saved with the new incarnation. If that save is lost, the next start finds a gap in the incarnations.
- **Cost:** None more than `standby-and-back`.
- **Test:** `a_rollback_that_nothing_shows_leaves_the_truth_within_bounds_at_every_later_start` in `crates/area/src/runner/tests/unknown.rs`. Its predecessor was seen to fail with the fix taken out. The tester's script holds.
- **Since:** [The redesign](../station.md) replaced that fix. The test named is the scenario that took the first one's place.
