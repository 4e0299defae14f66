# held-up-read-admits-late-order

State: fixed. Rank 1.

- **Found by:** a model developer, after a change of timing made `slow_syncs_that_the_majority_needs_cost_only_their_time` fail.
- **How it showed:** For a client that names no revision, a release that waited a second at a follower undid a later hold. And a follower
  with a slow disk answered such an order `unavailable`.
- **Cause:** The replica filled the revision in by a read, which could take 4 s, and then showed the later order.
- **Fix:** It takes that read only if it comes within 0.2 s. Otherwise it uses its own revision from when the call arrived, which can be too
  old but never too new. A refusal is then answered `unavailable`, so a caller that still waits asks again. Waiting longer for the read, my
  first idea, would have widened the race. A change of members has the same guard, with no test of its own. A delay between such a client
  and the replica can't be seen.
- **Cost:** None.
- **Test:** `held_up_calls_of_an_earlier_client_undo_no_later_order` in `crates/simulation/tests/scenarios/late.rs`, seen to fail without
  the fix.
