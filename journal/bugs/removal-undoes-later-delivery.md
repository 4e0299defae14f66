# removal-undoes-later-delivery

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A list was removed at one scheduler, and got 200 at the other half a second later. The schedule had 45.6 MW on the line that was out.
- **Cause:** A removal was dated when it was believed, 2 s after it was seen.
- **Fix:** It is dated when the file went, and follows only what was known then. After a pause it has the whole pause as its span.
- **Cost:** A removal during a pause can raise an alarm.
- **Test:** `tests/bugs/deliveries/removal-undoes-later-delivery.py`.
