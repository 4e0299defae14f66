# hung-scheduler-serves-old-outputs

State: fixed. Rank 2.

- **Found by:** a model tester, on 0.6.0.
- **How it showed:** With its syncs hung, a scheduler served the cycle before with 200 for 45 s, and `/health` passed.
- **Cause:** Nothing compared the files with the last cycle, and a write that hangs never fails.
- **Fix:** `GET` waits up to 3 s until the files are the last cycle's, and otherwise answers 503. That goes for files from before a restart too. Files that are 30 s late are a fault.
- **Cost:** A reader waits for the files just after a gate, where it got the old ones. The old files stay on a hung disk, with their `cycle` column.
- **Test:** `tests/bugs/gateway/hung-scheduler-serves-old-outputs.py`.
