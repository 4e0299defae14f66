# commented-out-device-counts

State: fixed. Rank 2.

- **Found by:** a model tester, on `d048e761`. 0.6.0 has it too.
- **How it showed:** A plant's row in `devices.csv` got a `#` in front. It counted in full, and outputs put a line at 125%.
- **Cause:** Any text is an id.
- **Fix:** A running area refuses a new id that starts with `//`, or with `#` or `%` and no digit.
- **Cost:** An id in force goes on counting. The commands that only read a folder don't check this.
- **Test:** `tests/bugs/inputs/commented-out-device-counts.py`.
