# full-disk-locks-out-successor

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A follower with a full disk started every 5 s. No area's second copy could take over for as long as that lasted.
- **Cause:** Each start changes the leader's vote, and it then forgot all silence.
- **Fix:** [The count outlasts a vote](../roll.md#across-elections).
- **Cost:** None.
- **Test:** `a_follower_that_keeps_starting_stops_no_takeover` in `crates/simulation/tests/scenarios/roll.rs`. The tester's script failed on `7cef2689`. The Rust test was written with the fix, and was not seen to fail.
