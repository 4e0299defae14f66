# two-clocks-tie

State: open, and no fix is possible. Rank 3.

- **Found by:** a model developer, while fixing `shared-clock-skips-cycles`.
- **How it showed:** While one replica of three is down and another's clock is wrong, a gate or a deadline can be late by that much.
- **Cause:** A scheduler that starts then sees two clocks. A right and a slow one look just like a fast and a right one, and its own clock may be a replica's. A running scheduler keeps its time, but must allow for a leader that hasn't.
- **Fix:** None. It takes the earlier clock, since an early gate would leave areas out.
- **Why no fix is possible:** Let the scheduler share a machine with replica 1, and let all start at once. In one run it is 10:00 and that machine is an hour slow. In another it is 9:00 and replica 2 is an hour fast.
  Every process reads the same clocks in both, so the gate of 9:55 closes in both or in neither. The areas are no third clock: their readings may be old or absent, as after a power cut.
  Nor is the log: let its last entry be of 8:59 in both. A later entry or reading would hint that the earlier clock is slow, but a [leap](../going-back.md) leaves those too, and believing them would then close gates early.
  Areas could send their own clocks, by a new field. That would narrow the case, but not end it, since a gate is due even while no area calls.
  The one tie that does have evidence, a certificate's end, [is broken](late-clock-of-two-stops-all.md).
- **Cost:** None.
- **Test:** `one_slow_clock_of_two_delays_no_gate_of_a_new_scheduler` in `crates/scheduler/src/time.rs`. It is an expected failure.
