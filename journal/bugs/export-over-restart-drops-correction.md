# export-over-restart-drops-correction

State: fixed. Rank 1.

- **Found by:** a model tester, on the fix of [restored-folder-undoes-meter-correction](restored-folder-undoes-meter-correction.md). No release has it.
- **How it showed:** A stopped area's whole folder was exported anew, with its latest mean corrected. The correction was dropped.
- **Cause:** It was taken for a restore.
- **Fix:** A file is no restore if the area's own log ends on the same date.
- **Cost:** A restore that undoes only a correction of the very last file, beside an intact state, looks the same as that export, and stands.
- **Test:** `tests/bugs/payments/export-over-restart-drops-correction.py`, which failed before the fix.
