# overtaken-pass-no-outputs

State: fixed. Rank 2.

- **Found by:** a model developer, reading the code. `0e0760a` has the same line.
- **How it showed:** The next cycle ended while the answer to a pass was on its way. The period was still running, and had no outputs and no alarm.
- **Cause:** A pass counted as expired once a later cycle had ended.
- **Fix:** That holds only in a trial. A live period ends by the clock.
- **Cost:** None.
- **Test:** `a_pass_is_followed_though_the_next_gate_closes_before_its_answer_comes` in `crates/area/tests/ties/live.rs`, seen to fail before the fix.
