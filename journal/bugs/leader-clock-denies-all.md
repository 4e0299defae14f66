# leader-clock-denies-all

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** With the leader's clock 400 days ahead, no replica could read or write, and there was no election.
- **Cause:** Each call's certificate was judged by the replica's own clock. The leader denied its followers' calls, while its heartbeats went on.
- **Fix:** Calls and both ends of a handshake go by the agreed time (`protocol/src/grpc/dates.rs`). After 10 s with no other clock heard, the own
  clock stands in: otherwise a wrong agreed time would refuse the calls that could correct it. A leader that then refuses a majority is
  replaced, as in `unreachable-leader`.
- **Cost:** None. A replica that starts with such a clock, or is cut off for 10 s, stays out until its clock is set, as it did before.
- **Test:** `certificates_are_judged_by_the_agreed_time_and_not_by_the_machines` in `crates/protocol/tests/tls.rs` fails when calls go by the
  machine's clock. Only real processes have a clock to move, so `tests/bugs/serving/leader-clock-denies-all.py` stays.
