# misread-lets-new-faults-in

State: fixed. Rank 2.

- **Found by:** a model tester, on `06cf3ff1`. No release has it.
- **How it showed:** An upgraded area had a `cos_phi` column. A new `q(u)` column then got 200, and was dropped in silence.
- **Cause:** Only the first fault was found, so the two files seemed to have the same.
- **Fix:** Every such column and plant is listed. The checks of columns, substation steps and least outputs are then waived in turn, to find
  the faults behind them.
- **Cost:** Such files are parsed up to three more times. A substation's other faults can't be waived, and still hide those that are looked
  for later.
- **Test:** `tests/bugs/networks/misread-lets-new-faults-in.py`, which failed without the fix.
