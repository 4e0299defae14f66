# kwh-believed-for-empty-battery

State: fixed. Rank 1.

- **Found by:** a model tester, on `3027a093`.
- **How it showed:** A `charge.csv` had 3000 and 1.5 for two batteries of 4 MWh. The second was believed, and a line carried 150%.
- **Cause:** A file was in other units only if two or more rows, and over half, were out of range.
- **Fix:** It is also refused if half of its rows that aren't 0 are over fifty times their range, and fit as kWh.
- **Cost:** Of two stores, one gauge with such a figure costs the file, where it idled one store. A file in which most stores are under a thousandth full, but not at 0, reads just like [one stuck gauge](one-bad-gauge-stops-area.md), and is believed.
- **Test:** `tests/bugs/inputs/kwh-believed-for-empty-battery.py`.
