# wiped-while-running

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** A replica whose folder was emptied as it ran came back healthy without most of the history.
- **Cause:** Writes made missing files again, and `whole-pages` was saved from memory onto the empty disk.
- **Fix:** `Disk::extend` fails on a file that is gone or short, so the replica exits at its next entry. Sweeps look at the packs' lengths, and a loss voids all that was known. `whole-pages` names lengths, as in `torn-pack-joins-whole`.
- **Cost:** One more look at a file's length for each write. On a heavily loaded disk the script twice gave no verdict, since the replica refilled `payloads/` before `rmtree` had removed it. It held on tmpfs.
- **Test:** `a_replica_that_is_wiped_as_it_runs_comes_back_with_everything` in `crates/simulation/tests/scenarios/damage.rs`, seen to fail without the fix; `a_replica_whose_packs_are_deleted_as_it_runs_fetches_them_again` in `crates/simulation/tests/scenarios/damage.rs`, seen to fail without the fix.
