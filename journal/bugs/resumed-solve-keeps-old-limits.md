# resumed-solve-keeps-old-limits

State: fixed. Rank 2. It was in no release.

- **Found by:** A model that tested gates on PGLib's 588 buses, with one contingency that can't be secured.
- **How it showed:** Four gates of ten ended `stopped`, with a bound 107,000 under the cost, where the savings were 350.
- **Cause:** A bound gives up the worth of each limit on a transfer that comes from the last cycle, which for a broken one is its penalty. A solve from nothing then finds the limits afresh, and gets its bound back. A solve for more room went on from a waypoint, did not, and replaced the first schedule.
- **Fix:** Such a solve now gives way to one from nothing. If fresh limits have already done no better in this cycle, the old ones are trusted as those would be.
- **Test:** `a_limit_that_the_rehearsal_found_no_worse_than_a_fresh_one_is_trusted`, in `crates/optimiser/tests/day/head_start.rs`, fails without the second half. No small day showed the useless bound itself.
