# console-misses-late-opening

State: fixed. Rank 2.

- **Found by:** a model, while reading the other fixes against the console.
- **How it showed:** By the code, the console called a gate late while the scheduler rightly held it open for the areas. It also took no note of replicas that don't vote, members outside its config, or lost payloads.
- **Cause:** It had its own copy of when a gate closes, which a fix to the scheduler outdated.
- **Fix:** It asks the scheduler's own rule, and raises the three alarms that `status` shows.
- **Cost:** None.
- **Test:** `test_the_countdown_follows_the_quarter_hours` and `test_a_replica_that_was_added_since_its_start_is_watched` in `crates/console/browser/test_surroundings.py`. The first, and a predecessor of the second, were seen to fail without the fix.
