# retries-keep-registry-down

State: open. Rank 1.

- **Found by:** a model tester, with 10,000 areas on many machines.
- **How it showed:** With no fault, the replicas elected 25 leaders in 138 s after a schedule, and only 1,248 results got through. A start of all areas together jammed too.
- **Cause:** A waiting call pings its replica, so a slow registry got more calls. Raft's messages queued behind them, and each election failed every waiting call.
- **Fix:** There is now [a budget of pings, and a runtime of their own for Raft and the gate](../crowds.md). On one machine, an overloaded cluster gets a fifth of the pings, and its results take half as long. It stays open until it has run at the size that showed it, and a start together is no quicker.
- **Cost:** A crowded client leaves a silent replica later.
- **Test:** `fan_in jam`, which is timed and so not in CI, and `slow_pings_are_spaced_out_until_they_are_prompt_again` in `crates/protocol`.
