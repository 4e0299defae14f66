# area-runs-through-restore

State: fixed. Rank 2.

- **Found by:** a model tester, as a lead. The manual says to stop every area for a restore, but one may be out of reach.
- **How it showed:** The registry went back two cycles while an area ran on. The area called the next schedule expired, and its line went to 150%.
- **Cause:** It took cycles' numbers only ever to rise.
- **Fix:** When a view is earlier than the last, it starts a new session. A period that has ended no longer displaces the orders of later ones.
- **Cost:** It misses a restore if the registry has caught up in cycles, revisions and versions before it looks.
- **Test:** `tests/bugs/outputs/area-runs-through-restore.py`, which shows the bug on the build before the fix. The running period has `an_old_period_that_a_restored_registry_ends_again_costs_the_running_one_nothing` in `crates/area/src/runner/tests/live.rs`, seen to fail with the fix taken out.
