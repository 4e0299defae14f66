# ended-forecast-stays-healthy

State: fixed. Rank 3.

- **Found by:** a model tester, on 0.4.0.
- **How it showed:** When the schedulers' forecast runs out, `/health` fails only after the gate.
- **Cause:** The reader makes that a notice, and no fault.
- **Fix:** It fails `/health` from 8 minutes before the gate, or at once with no `[clock]`. Failing from the cycle's opening would alarm in every cycle for a feed that delivers on the quarter-hour. The manual's alerts now also cover a schedule's violations and fallbacks.
- **Cost:** A feed that delivers later than that in every cycle now fails `/health` meanwhile.
- **Test:** `tests/bugs/reports/ended-forecast-stays-healthy.py`.
