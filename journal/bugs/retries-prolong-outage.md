# retries-prolong-outage

State: fixed. Rank 1.

- **Found by:** a model developer, with 3,800 areas on many machines, on `599ed1f`.
- **How it showed:** All five replicas lost power in a storm, and were started again a second later. They took about a minute to recover, and often found each other silent.
- **Cause:** A recovering replica refused each call at once. Every waiting call of every area came again four to eight times a second, summaries with their bodies. Each replica's link was full, with 90,000 packets a second each way, so the replicas' own calls timed out.
- **Fix:** A replica that isn't serving holds all but 200 of the areas' calls a second, unread, until it serves (`registry/src/api/lobby.rs`). That tames areas of any release. Clients also slow down as an outage lasts, and while their pings are slow.
- **Cost:** In a large fleet, a call that comes during an election may wait 0.25 s more. After an outage of 8 s or more, a client comes back within 1 s, where it took 0.25 s.
- **Test:** `registry/tests/api/outage.rs`, which is of new code and was not seen to fail, and two tests in `protocol/tests/retry.rs`, which were. [The same fault](../national-exchange.md) was played again.
