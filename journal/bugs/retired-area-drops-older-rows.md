# retired-area-drops-older-rows

State: fixed. Rank 2.

- **Found by:** a model tester, on `3027a093`.
- **How it showed:** A retired area was started once more with an export of 3,450 rows that went on past its retirement. Its last period paid 1.01 in place of 3.01.
- **Cause:** It sent the newest 2,400 rows first, and stopped when that call failed for a row that was too late.
- **Fix:** The oldest go first, so such a call has the last rows that can count. A call with no answer is tried again, and what has been sent is saved.
- **Cost:** A backlog beyond the area's allowance of writes takes another start.
- **Test:** `tests/bugs/deliveries/retired-area-drops-older-rows.py`.
