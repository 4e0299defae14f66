# one-bad-gauge-stops-area

State: fixed. Rank 2.

- **Found by:** a model tester, on the fix of [kwh-believed-for-empty-battery](kwh-believed-for-empty-battery.md). No release has it.
- **How it showed:** One gauge of three was stuck at 999, every `charge.csv` was refused, and the area lost its summary.
- **Cause:** A file was taken for kWh if a fifth of its rows that weren't 0 fitted only as that.
- **Fix:** It takes half.
- **Cost:** A file in kWh in which most stores are nearly empty was believed, until the stores' past was made to decide.
- **Test:** `tests/bugs/inputs/one-bad-gauge-stops-area.py`, also with `--three`.
