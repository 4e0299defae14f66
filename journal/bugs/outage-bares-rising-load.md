# outage-bares-rising-load

State: open. Rank 3.

- **Found by:** a model, reading.
- **How it showed:** Behind a regulator, a reactor offset a capacitive load of 6 Mvar in one period. With the reactor out, the area had no summary for any period, and said why.
- **Cause:** Loads that widen a step by over a tenth aren't modelled, and an outage can't be refused as a forecast is.
- **Fix:** None. The bound is of the first order, so raising it needs a new proof, and a day has one band for all its periods.
- **Cost:** None.
- **Test:** `tests/bugs/networks/outage-bares-rising-load.py`, an expected failure. Its load was searched for.
