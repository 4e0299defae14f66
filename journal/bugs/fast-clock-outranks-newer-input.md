# fast-clock-outranks-newer-input

State: fixed. Rank 1.

- **Found by:** the simulation with two copies, at seeds 10561 and 10620. No release has it.
- **How it showed:** An outage reached the active copy. After a takeover the area ran on the list from before it, with no alarm.
- **Cause:** Half an hour earlier, a copy had restarted out of touch with its clock 200 minutes ahead, which was more than its uptime, and had dated the list by that. Each later change was dated a microsecond after the last, so a few milliseconds of delay on the link decided which was newer.
- **First fix:** When the replicas set the time back, the dates that were made before they told it go back too. A date that still lies ahead, of the time and of the registry's, is made afresh from the file's stamp.
- **Its cost:** None. A date stays too late if its process ended before it learnt the time, and the next learns it only after that date has passed.
- **Test:** `a_clock_that_was_ahead_leaves_no_input_dated_after_its_delivery` in `crates/area/src/runner/tests/returns.rs`.
- **Shown again** by a model tester, on `7cef2689`: A standby dated a list 3 minutes fast, stopped, and missed the next: 124%. That the date was a guess was not saved.
- **Fix:** Only a time that most replicas agree on dates anything in [the delivery log](../deliveries.md).
- **Cost:** None.
- **Test:** `tests/bugs/deliveries/fast-clock-outranks-newer-input.py`.
