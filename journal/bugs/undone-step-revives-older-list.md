# undone-step-revives-older-list

State: fixed. Rank 1.

- **Found by:** a model tester, on the fix of `restart-in-outage-loses-to-older-list`.
- **How it showed:** A cut-off scheduler got an old list while its clock was 30 s ahead. After the clock was set right and it restarted, that list replaced a later outage, with no alarm.
- **Cause:** A start compared the clock only with the last start's, so it missed a step that had come and gone.
- **Fix:** Each save of the receipts notes whether the clock has moved since the start, and the note stays.
- **Cost:** None.
- **Test:** `tests/bugs/deliveries/undone-step-revives-older-list.py`, which failed on `d2a4b9e0`.
