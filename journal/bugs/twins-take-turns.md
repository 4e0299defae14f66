# twins-take-turns

State: fixed. Rank 3.

- **Found by:** a model tester, on `59979ae`.
- **How it showed:** Two copies of one area, restarted as the shipped unit does, evicted each other 15 times in 30 s.
- **Cause:** Every start displaced the running process.
- **Fix:** A claim waits until the active copy has gone unheard for 8 s, unless it comes from that copy's own state folder. See [the roll](../roll.md).
- **Cost:** A start on a wiped disk waits about 10 s. A copy of 0.3.0 still displaces any other.
- **Test:** `a_restart_is_at_once_and_a_second_copy_waits_for_a_death` in `crates/simulation/tests/scenarios/roll.rs`, and the transcript `claims.txt`.
