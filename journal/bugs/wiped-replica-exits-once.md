# wiped-replica-exits-once

State: fixed. Rank 3.

- **Found by:** a model tester, with `soak.py --replicas 3 --members`, on `64223a7`.
- **How it showed:** In three of 40 runs a replica exited once, saying that another process had started under its number.
- **Cause:** Its `boots` had gone with its `state`, and the members had forgotten its earlier starts in a power cut. A removed replica ran on with them. A member that was starting asked that one too, and passed them on.
  The soak's seeds don't replay. This cause fits their logs. A scenario shows it, and so did a second model tester on real processes.
- **Fix:** A replica keeps its own starts in the `identity` folder too, and as many as any other remembers. It kept 64 of 1,000. A new machine can still exit once: see [new-machine-exits-once](new-machine-exits-once.md).
- **Cost:** One more small file in `identity`.
- **Test:** `a_starting_member_passes_on_no_word_that_stops_a_wiped_one` in `crates/simulation/tests/scenarios/former_members.rs`, seen to fail without the fix.
