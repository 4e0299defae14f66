# fast-clock-leaves-stores-idle

State: fixed. Rank 2.

- **Found by:** the independent fault checker's script.
- **How it showed:** An area ran out of touch with its clock 14 hours ahead, and was restarted with the right time. Its batteries stayed idle though they were read afresh, so a period that needed them had no outputs, with an alarm.
- **Cause:** The first process booked the scheduled period as past and unrecorded. That gap then lay in the future, where no reading could end it. Only a process that itself saw the time set back cut it off.
- **Fix:** Once the replicas have told the time, any gap that ends after it moves into the past.
- **Cost:** None.
- **Test:** `a_reading_ends_the_doubt_that_a_process_with_a_fast_clock_has_left` in `crates/area/src/runner/tests/returns.rs`.
