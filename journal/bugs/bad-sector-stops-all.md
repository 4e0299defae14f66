# bad-sector-stops-all

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** One unreadable sector made a replica exit at every start, and the others waited for it.
- **Cause:** A start read whole files, and passed any error on.
- **Fix:** `Disk::salvage` reads such a sector as zeros, which is damage. An index with one is made again. A starting replica that can't write answers for 3 s before it exits.
- **Cost:** None.
- **Test:** `a_sector_that_cannot_be_read_keeps_no_one_from_starting` in `crates/simulation/tests/scenarios/damage.rs`, seen to fail without the fix; `a_replica_that_cannot_write_still_lets_the_others_start` in `crates/simulation/tests/scenarios/damage.rs`, seen to fail without the fix.
