# follower-clock-denies-client

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** A follower whose clock was 400 days ahead told its clients `denied`, and they tried no other replica.
- **Cause:** A final answer rested on one replica's clock.
- **Fix:** As in `leader-clock-denies-all`. Where no other clock confirms the time, the answer is `unavailable`.
- **Cost:** None.
- **Test:** That bug's test, `one_clock_alone_gives_no_final_denial` in `crates/protocol/src/grpc/dates.rs` (new with the function, so not seen to
  fail), and `tests/bugs/serving/follower-clock-denies-client.py`.
