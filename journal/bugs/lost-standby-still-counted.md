# lost-standby-still-counted

State: fixed. Rank 3.

- **Found by:** a model tester's script, in one run of three.
- **How it showed:** The registry's `has_standby` was still set 5 s after the active copy had raised its alarm for a dead standby.
- **Cause:** The alarm came after 15 s, and the registry waited 20 s and a round.
- **Fix:** The registry waits 15 s too.
- **Cost:** None.
- **Test:** `a_lost_standby_is_counted_no_longer_than_its_area_counts_it` in `crates/simulation/tests/scenarios/roll.rs`, which fails at 20 s.
