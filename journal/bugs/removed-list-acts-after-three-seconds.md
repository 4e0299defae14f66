# removed-list-acts-after-three-seconds

State: fixed. Rank 3.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** After a list was removed, wrong outputs stood for 4.3 s.
- **Cause:** The search's time began after the 2 s in which a list may be replaced.
- **Fix:** It counts from the removal: 2.6 s.
- **Cost:** A slow search withdraws the outputs until it ends.
- **Test:** `tests/bugs/deliveries/removed-list-acts-after-three-seconds.py`.
- **Its set-up was replaced:** It set a fallback with a reading of 45 MW, where the forecast makes -72. Since [such a reading makes a schedule unverifiable](zero-forecast-outranks-meter.md), the period got no rows, even on idle cores. We first suspected load, and the new choice of outputs.
  The area is right: if that meter is true, outputs that add 112 MW to the exchange don't hold it. So the reading now dates from before the forecast's first period, and contradicts nothing. The fallback and the limits are the same, and an unverifiable result now stops the script.
