# restore-forgets-drained-battery

State: fixed. Rank 1.

- **Found by:** a model tester, on `c118aa5a`.
- **How it showed:** After a restore from a backup with no result of an area's, it trusted a charge from before its lost outputs. It asked 0.306 MWh of a battery with 0.04, and a line reached 161%. Going back to 0.4.0 did the same with any backup.
- **Cause:** An area with no record took the registry's word that it had never had outputs. A restore takes that word back too.
- **Fix:** `keys/past-1.json` notes that the area has followed a schedule. With no record, all that it did before is then unknown. The steps for going back now ask for a new `charge.csv`, since 0.4.0 can't be changed.
- **Cost:** One write in an area's life. The note is first made once this release has a schedule in its record.
- **Test:** `tests/bugs/saved/restore-forgets-drained-battery.py`, which fails on `c118aa5a`. With `--back` it fails without the new step.
