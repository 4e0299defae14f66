# outage-bares-rising-load

State: fixed. Rank 3.

- **Found by:** a model, reading.
- **How it showed:** Behind a regulator, a reactor offset a capacitive load of 6 Mvar in one period. With the reactor out, the area had no summary for any period, and said why.
- **Cause:** Loads that widen a step by over a tenth were refused, and an outage can't be refused as a forecast is. That tenth was a guess: the same equipment, stated as a shunt, got the same estimate up to nine tenths.
- **Fix:** Loads and shunts now share the shunts' limit. Beyond it the voltage is near running away, so no set would be safe. We had wrongly thought that this needed a new proof.
- **Cost:** A forecast with such a period is now accepted, and may widen the band all day.
- **Test:** `tests/bugs/networks/outage-bares-rising-load.py`, which failed without the fix. The area of `series-hides-rising-load.py` now gets a set too, in which pandapower's taps reach 1.017 pu against 1.03.
