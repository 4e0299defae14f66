# backup-seals-cut-list

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A hard link, or `chown`, made an area accept a list that it had refused as cut: 130%.
- **Cause:** Any new change time passed for the sender's seal.
- **Fix:** Only another file, or a new time of modification, lifts the refusal.
- **Cost:** None.
- **Test:** `tests/bugs/deliveries/backup-seals-cut-list.py`.
