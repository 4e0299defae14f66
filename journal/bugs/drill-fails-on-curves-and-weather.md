# drill-fails-on-curves-and-weather

State: open. Rank 2.

- **Found by:** a model tester, on 0.4.0.
- **How it showed:** A drill of `generate --responding` with new weather calls outputs wrong.
- **Cause:** Probably the drill's: it doesn't allow for the Q that plants on Q(P) curves lose with their P.
- **Fix:** None was tried.
- **Cost:** None.
- **Test:** `tests/bugs/reports/drill-fails-on-curves-and-weather.py`, an expected failure.
