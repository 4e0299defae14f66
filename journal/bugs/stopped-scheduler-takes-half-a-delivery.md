# stopped-scheduler-takes-half-a-delivery

State: fixed. Rank 1.

- **Found by:** a model tester, on `3027a093`.
- **How it showed:** `flexgate deliver` left a stopped scheduler a case with a typo, and the forecast that was restated for it. Only the forecast was taken, and a wind farm with 20 MW was scheduled at 40 MW.
- **Cause:** Nothing kept the two together.
- **Fix:** They are stored as a lot, and `accept` tries no set that has only a part of one. All get the cause of the one at fault. The same goes for areas, and for the rows of such a forecast once a higher one has passed it. [The design](../fitting-lists.md) has the rules.
- **Cost:** After a refusal all must be delivered again, as with a running process.
- **Test:** `every_row_keeps_its_meaning_and_nothing_is_refused_needlessly`, and `tests/bugs/deliveries/stopped-scheduler-takes-half-a-delivery.py`.
