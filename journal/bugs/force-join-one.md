# force-join-one

State: fixed. Rank 3.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** With four of five replicas waiting, it took three overrides, and two never reached the timeline.
- **Cause:** The others need a running majority, and the note was tried once.
- **Fix:** The forced replica passes the order on to as many as a majority takes. Its note is retried until it commits, whether or not the caller waits.
- **Cost:** None.
- **Test:** `one_override_brings_back_four_replicas_of_five_and_is_on_the_timeline` in `crates/simulation/tests/scenarios/members.rs`, seen to fail without the fix.
