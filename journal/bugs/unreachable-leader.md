# unreachable-leader

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** With the leader's port blocked and its own calls passing, nothing was read or written, no one stood, and every follower said `serving`.
- **Cause:** Only heartbeats, on connections that the leader dials, counted towards patience and `serving`. Writes use those that followers dial.
- **Fix:** Replicas probe each other (`consensus/reach.rs`). A follower that can't call its leader stops serving. If a majority can't, they refuse
  its messages, and the ordinary election follows. A hand-over by the leader was not chosen: it can't count followers that it doesn't reach itself.
- **Cost:** Two probes a second between each pair of replicas. A blocked leader is replaced in about 4.5 s, since three probes must fail first.
- **Test:** `a_leader_that_no_one_can_call_is_replaced` and `a_follower_that_cannot_call_its_leader_says_so_but_still_follows` in
  `crates/simulation/tests/scenarios/lasting.rs`. Each fails without its part of the fix.
