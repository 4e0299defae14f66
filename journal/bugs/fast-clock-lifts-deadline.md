# fast-clock-lifts-deadline

State: fixed. Rank 2.

- **Found by:** a model tester, on the fix to [published-after-deadline](published-after-deadline.md).
- **How it showed:** With one replica of three a minute fast, a held-up schedule was published 7.8 s after its deadline.
- **Cause:** The scheduler added the fastest replica's lead to the deadline, though the leader judges by a median. It likewise added the slowest one's lag to the time of the gate, which gave a restarted scheduler longer.
- **Fix:** It allows only for the two middle clocks, which differ only in a tie.
- **Cost:** None. While one replica of three is down and another's clock is wrong, the deadline can still be late by that much: two clocks can't show which is right.
- **Test:** `an_outvoted_clock_whose_stamps_are_right_lifts_no_deadline` in `crates/scheduler/src/time.rs`, seen to fail without the fix. The test of a stamp's correction there now has a tie, since no other case gives a wrong stamp. The script that showed it was not run again.
