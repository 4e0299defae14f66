# forecast-with-rising-load-stops-area

State: fixed. Rank 1.

- **Found by:** a model tester, on `06cf3ff1`. No release has it.
- **How it showed:** A forecast had a voltage-dependent load behind a regulator give 1 kW in one period. It got 200, and the area then had
  no summary at all.
- **Cause:** Any such load failed the whole day, and admitting a forecast did not try its days.
- **Fix:** Such loads widen the regulator's steps as shunts do, and the proof covers the wider band. They are refused only if they send back
  a tenth of a step, and then the forecast gets 422.
- **Cost:** Taps that can hunt get a wider band all day. Switching or an outage that takes such loads past that tenth still leaves no
  summary.
- **Test:** `tests/bugs/networks/forecast-with-rising-load-stops-area.py`, which failed without the fix.
