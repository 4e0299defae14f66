# deliver-refuses-meter-correction

State: fixed. Rank 2.

- **Found by:** a model tester, on `3027a093`.
- **How it showed:** `flexgate deliver meter.csv` with one corrected row got 422, as a later reading stood.
- **Cause:** It was judged as a feed's plain `PUT`, which may be a late retry.
- **Fix:** Only a feed's plain file gets that check.
- **Cost:** None.
- **Test:** `tests/bugs/deliveries/deliver-refuses-meter-correction.py`.
