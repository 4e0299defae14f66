# retries-keep-registry-down

State: fixed. Rank 1.

- **Found by:** a model tester, with 10,000 areas on many machines.
- **How it showed:** With no fault, the replicas elected 25 leaders in 138 s after a schedule, and only 1,248 results got through. A start of all areas together jammed too.
- **Cause:** A waiting call pings its replica, so a slow registry got more calls. Raft's messages queued behind them, and each election failed every waiting call.
- **Fix:** Pings have a budget, a very large fleet leaves them out, and Raft and the gate have a runtime of their own. [10,000 areas then got through three cycles](../crowds.md#on-many-machines), with storms and a lost leader, on machines where 0.6.0 jammed.
- **Cost:** An area of a crowded or very large fleet leaves a silent replica several seconds later.
- **Test:** `crates/protocol/tests/crowds.rs`, and `only_the_areas_of_a_very_large_fleet_are_asked_to_spare_their_pings` in `crates/registry`. [The whole case](../../docs/internals/national.md) takes many machines.
