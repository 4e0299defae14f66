# shared-clock-skips-cycles

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** With one replica down, one machine's clock closed a gate early and skipped cycles.
- **Cause:** A scheduler and a replica on that machine gave it two of three votes.
- **Fix:** The scheduler's clock has no vote among several replicas. A tie goes to the time that has run on without a jump.
- **Cost:** If a scheduler starts while one replica of three is down and another is slow, gates are late until the third is back. Two clocks alone cannot show which is right.
- **Test:** `tests/bugs/schedules/shared-clock-skips-cycles.py`, which shows the bug on `0e0760a`. Also `crates/scheduler/src/time.rs`, which tests new code, so it was not seen to fail.
