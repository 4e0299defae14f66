# thin-leader-delays-gate

State: open. Rank 3.

- **Found by:** `bench/limping.py`, which a model wrote.
- **How it showed:** With 380 areas, a leader's link of 10 Mbit/s made the last result 2.0 to 2.1 s later, where 2 s are allowed. A greedy operator made it 1.0 to 3.4 s later. No other area fell back. [The figures](../../docs/figures/registry.md#faults-at-a-storms-gate) have every run.
- **Cause:** The others take 1.5 to 2.5 s to find a replica slow, and until then it says that it serves. Two things then wait for its link, which needs 2.1 s for a schedule of 380 areas:
  1. It is dealt pieces of the schedule, and publishing waited for them.
  2. It can give no area its part until it has every share.

  The greedy operator's delay is not traced. Those clients ran on the same cores as everything else, with no pause, and their areas never became ready, so no solve began ahead of the gate.
- **Fix:** For the first, [the others are given a straggler's pieces too](../pieces.md#a-straggler). The second is open. A replica could turn `Receive` away while it lacks shares, but if all were slow, that would send the whole fleet round them. It was not built.
- **Test:** `a_leader_whose_link_thins_at_the_gate_delays_no_part_by_over_two_seconds`, a scenario of the simulation, is expected to fail: the last part comes after 2.87 s, against 0.05. `crates/protocol/tests/dealing.rs` covers the first cause. Only `bench/limping.py --buses 40-120 --mix plain`, which needs 32 cores, shows the greedy operator's delay.
