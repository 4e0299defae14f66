# held-answers-lift-deadline

State: fixed. Rank 2.

- **Found by:** a model tester, on the fix of [paused-scheduler-publishes-late](paused-scheduler-publishes-late.md). 0.2.0 doesn't have it.
- **How it showed:** The replicas' answers to a scheduler were held up for 4.6 s, over a gate and its deadline. A schedule was logged 2.6 s late, with every clock right.
- **Cause:** An answer was dated on arrival, however long it took. Its replica then seemed slow by that much, and the lag was added to the gate's stamp.
- **Fix:** An answer that took over 0.4 s shows a lag only beyond the time that it took.
- **Cost:** Behind such a link, a replica's true lag can be underrated by that time, which brings a deadline forward.
- **Test:** `an_answer_that_was_held_up_shows_no_lag_within_its_delay`, in `crates/scheduler/src/heartbeat.rs`, failed without the fix.
