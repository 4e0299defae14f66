# fetched-inputs-lack-used-forecast

State: open. Rank 3.

- **Found by:** a model tester, on 0.6.0.
- **How it showed:** A new forecast began with the cycle's second period, so the schedule took its first from the one before. `flexgate inputs --cycle` and the Python client gave only the new one, and didn't say so.
- **Cause:** They fetch each file's standing revision. Only the scheduler and `study --save` add the dropped rows.
- **Tried:** None yet.
- **Test:** `tests/bugs/reports/fetched-inputs-lack-used-forecast.py`, an expected failure.
