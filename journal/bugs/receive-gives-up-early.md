# receive-gives-up-early

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** `Receive` with a wait of 10 s failed after 6 s, as the gate closed, though the schedule followed at once.
- **Cause:** It waited twice, for half the time each, and the gate's closing used up one wait.
- **Fix:** It waits until one deadline, however often it is woken.
- **Cost:** None.
- **Test:** `the_closing_of_a_gate_does_not_shorten_a_wait_for_its_schedule` in `crates/simulation/tests/scenarios/polls.rs`, seen to fail without the fix.
