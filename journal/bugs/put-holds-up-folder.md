# put-holds-up-folder

State: fixed. Rank 2.

- **Found by:** a model tester, on this round's fixes.
- **How it showed:** With syncs of 4 s, outputs that loaded a line to 172% stood for 7.5 s after a new forecast, because a meter reading was being sent.
- **Cause:** A delivery held the folder's lock over two syncs.
- **Fix:** The draft is synced before the lock is taken, and the folder after it is released.
- **Cost:** A file that is refused costs a sync too. One `PUT` still waits for the sync of another.
- **Test:** `tests/bugs/inputs/put-holds-up-folder.py`, which showed the bug before the fix.
