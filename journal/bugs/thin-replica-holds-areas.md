# thin-replica-holds-areas

State: fixed. Rank 2.

- **Found by:** a model tester, on `28777fa1`.
- **How it showed:** One follower's link thinned to 10 Mbit/s. One or two of its four or five areas fell back, while it said that it served.
- **Cause:** Not proven. Answers to its uploads probably wait behind its own repair, while pings don't.
- **Fix:** Repair has a trunk of its own. The other replicas find the thin one slow, and it then says that it doesn't serve, so its areas move. See [the design](../overload.md).
- **Cost:** An echo of 8 kB each second between each two replicas.
- **Test:** `serving/thin-replica-holds-areas` in `tests/bugs`, and the scenarios of `crates/simulation/tests/scenarios/limping.rs`.
