# two-clocks-tie

State: open, and no fix is possible. Rank 3.

- **Found by:** a model developer, while fixing `shared-clock-skips-cycles`.
- **How it showed:** While one replica of three is down and another's clock is wrong, a gate or a deadline can be late by that much.
- **Cause:** A scheduler that starts then sees two clocks. A right and a slow one look just like a fast and a right one, and its own clock may be a replica's. A running scheduler keeps its time, but must allow for a leader that hasn't.
- **Fix:** None. It takes the earlier clock, since an early gate would leave areas out.
- **Cost:** None.
- **Test:** `one_slow_clock_of_two_delays_no_gate_of_a_new_scheduler` in `crates/scheduler/src/time.rs`. It is an expected failure.
