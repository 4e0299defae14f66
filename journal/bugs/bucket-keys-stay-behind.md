# bucket-keys-stay-behind

State: fixed. Rank 2.

- **Found by:** a model tester, on `3027a093`.
- **How it showed:** A standby's process couldn't start, since it lacked the file of the bucket's keys.
- **Cause:** A parcel had only the config and the area's keys.
- **Fix:** It has each file that the config names within the area's folder, and the manifest compares them.
- **Cost:** None.
- **Test:** `tests/bugs/copies/bucket-keys-stay-behind.py`.
