# kwh-believed-for-empty-battery

State: fixed. Rank 1.

- **Found by:** a model tester, on `3027a093`.
- **How it showed:** A `charge.csv` had 3000 and 1.5 for two batteries of 4 MWh. The second was believed, and a line carried 150%.
- **Cause:** A file was in other units only if two or more rows, and over half, were out of range.
- **Fix:** It is also refused if half of its rows that aren't 0 are over fifty times their range, and fit as kWh. With fewer such rows it reads just like a file with [one stuck gauge](one-bad-gauge-stops-area.md), so the stores' past decides. Each store's last reading is carried on by its outputs, and most must then be nearer to their figure than to a thousandth of it. Otherwise those rows never count, and their batteries idle.
- **Rejected:** Comparing with the last reading alone believes a store that has been drained since. Taking each row as the whole range between its two meanings would keep every battery from discharging while one gauge is stuck.
- **What no fix can do:** A file in which every row is in range is plausible in either unit.
- **Cost:** Of two stores, one gauge with such a figure costs the file, where it idled one store. If no store has ever been read, such a gauge idles them all until its row is mended or left out.
- **Test:** `tests/bugs/inputs/kwh-believed-for-empty-battery.py`, also with `--most`.
