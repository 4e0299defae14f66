# droop-curve-wastes-rating

State: fixed. Rank 3.

- **Found by:** a model tester, on 0.6.0.
- **How it showed:** Behind a line of 1.6 MVA, a park with a droop through 1 pu could export 0.45 MW, where 0.5.0 allowed 1.60.
- **Cause:** That of [droop-curve-refuses-area](droop-curve-refuses-area.md).
- **Fix:** The same.
- **Cost:** The same.
- **Test:** `tests/bugs/certify/droop-curve-wastes-rating.py`, which fails on 0.6.0.
