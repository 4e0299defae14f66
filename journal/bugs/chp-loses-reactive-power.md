# chp-loses-reactive-power

State: open. Rank 3.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** A CHP plant that is off in one period offers no reactive power all day.
- **Cause:** A device has one range of Q for the day.
- **Fix:** None. The range must move into `Period`, which the witnesses, the tracer, the outer bound and dispatch all read.
- **Cost:** None.
- **Test:** `tests/bugs/sets/chp-loses-reactive-power.py` shows it.
