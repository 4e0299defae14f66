# trial-clock-undoes-meter-correction

State: fixed. Rank 1.

- **Found by:** a model tester, whose load with wrong clocks lost 10 of 309 corrections. A model developer reproduced such a loss, but didn't have that load to run again.
- **How it showed:** In a pair with `trial = true`, a cut-off copy on a clock 45 s fast got a wrong mean, and the other the correction. The period was paid 0 in place of 4.
- **Cause:** A trial never asked the replicas the time, so each copy dated its deliveries by its own machine.
- **Fix:** It asks as a live area does, and uses the answer for the meter log alone.
- **Cost:** A ping to each replica a minute.
- **Test:** `tests/bugs/payments/clock-jump-undoes-meter-correction.py --trial`, which failed without the fix.
