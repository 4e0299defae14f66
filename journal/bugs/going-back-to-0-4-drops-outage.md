# going-back-to-0-4-drops-outage

State: fixed. Rank 2.

- **Found by:** a model tester, on `f5d75711`.
- **How it showed:** After going back to 0.4.0, a line that was out was scheduled, with an alarm.
- **Cause:** 0.4.0 doubts a folder that it finds copied over. The fix of `going-back-drops-outages` was tested only on 0.3.0.
- **Fix:** The steps deliver the files again once it runs.
- **Cost:** One more step.
- **Test:** `tests/bugs/deliveries/going-back-to-0-4-drops-outage.py`, which fails with `--without-step`.
- **Since 0.6.0:** Going back to 0.4.0 or earlier is not offered, so those steps and that test are gone.
