# tap-step-judged-without-error

State: fixed. Rank 2.

- **Found by:** a model tester, on the fix of `split-trade-jumps-band`.
- **How it showed:** At a sole busbar with a capacitor, outputs passed that left no gap between two taps on forecast, but one of 0.0010 pu of supply within the stated error.
- **Cause:** The guard proved the error with no swing across the band, and `Travel::keeps` the swing with no error. Both spent the same slack.
- **Fix:** The taps are also judged at 32 points round the busbar's summed error, with and without what its plants may lack. The points leave out 0.5% of the error, and the losses that it adds.
- **Cost:** Near a step's limit, more outputs fail. In 63 random substations with a shared exchange and a load error of 10%, `dispatch` [refused](certified-exchange-refused-for-tap-step.md) no more than before.
- **Test:** `tests/bugs/networks/tap-step-judged-without-error.py`, seen to fail without the fix. No test has plants that fall short, or `dispatch` under an error.
