# thin-replica-skips-cycle

State: fixed. Rank 1.

- **Found by:** a model tester, with a script.
- **How it showed:** Both schedulers called a follower whose link had thinned to 10 Mbit/s. The cycle was skipped, though two replicas were idle.
- **Cause:** A client stayed while any bytes crossed, and no solve began until every summary was fetched.
- **Fix:** A slow fetch is hedged, and the quicker replica is followed. Summaries have connections of their own. With half of the time gone, areas whose summaries haven't come get their fallbacks. See [the design](../overload.md).
- **Cost:** One more call at a time while fetches are slow, and a second set of connections for each scheduler.
- **Test:** `crates/protocol/tests/hedging.rs`, and `a_late_load_does_with_what_has_come_though_another_holds_the_stock` in `crates/scheduler`.
