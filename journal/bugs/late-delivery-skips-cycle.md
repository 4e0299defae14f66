# late-delivery-skips-cycle

State: fixed. Rank 1.

- **Found by:** a model tester, on `215113ca`.
- **How it showed:** On a day that needs the stopgap, a routine feed had it refused at 108 and 119 s of 120, and the cycle was skipped.
- **Cause:** The registry refused a schedule for inputs from after the gate, however little time was left for another.
- **Fix:** In the last third of the time, the schedule stands, with an alarm that names the version that it lacks. Offering the refused schedule again can't work, since a refusal raises the version that is needed. Starting again at each delivery would still lose to a late one.
- **Cost:** A schedule that takes over two thirds of its time leaves out what was delivered while it was solved.
- **Test:** `tests/bugs/schedules/late-delivery-skips-cycle.py`, which fails on `215113ca`. The transcript `promise_8_inputs.txt` pins the rule.
