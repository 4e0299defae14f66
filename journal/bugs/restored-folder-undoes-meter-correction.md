# restored-folder-undoes-meter-correction

State: fixed. Rank 1.

- **Found by:** a model tester, on `215113ca`.
- **How it showed:** An input folder was restored by `cp -r` beside an empty state. Its old `meter.csv` undid a correction that had been paid.
- **Cause:** A file that was found was dated by its stamp, which the restore had made.
- **Fix:** If the settings and the network are both newer than its last row, it is [dated by that row](../meter-readings.md#which-row-stands), at a standby too.
- **Cost:** In such a folder, a correction that is put there before the start must end with a current reading, as the manual says of all.
- **Test:** `tests/bugs/payments/restored-folder-undoes-meter-correction.py`, which fails on `215113ca`.
