# power-cut-stops-schedulers

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** A power cut blanked an `interfaces.csv` that was in force, and both schedulers exited at every start. An area in that state had no summary until its files came again.
- **Cause:** A file was put in force without being synced or kept.
- **Fix:** The set in force is saved, and the sender's file and folder are synced too. An area needs the second, since it must stop on a blank network whatever it has saved. A file that is blanked by hand is therefore still refused.
- **Cost:** Three or four syncs for each accepted file, on a thread of their own, and a copy of the inputs in `state/in-force` (format 1).
- **Test:** `tests/bugs/inputs/power-cut-stops-schedulers.py` and `power-cut-blanks-area-inputs.py`. Both show the bug on `0e0760a`.
