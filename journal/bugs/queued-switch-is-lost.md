# queued-switch-is-lost

State: open. Rank 1.

- **Found by:** a model tester, on the fix of [queued-forecasts-pass-for-one](queued-forecasts-pass-for-one.md).
- **How it showed:** Two `ties.csv`, each with one switch, were renamed in back to back. One switch never reached the registry, with no alarm, in two runs of four. With 50 ms between them all are taken.
- **Cause:** A file was replaced before the listener could open it. The inbox knows that it missed one, but the area doesn't heed that.
- **Fix:** None tried. The bytes are gone, but the area could hold and raise an alarm until it is told again. Files sent by `PUT` don't overtake each other.
- **Test:** `tests/bugs/deliveries/queued-switch-is-lost.py`, an expected failure that may hold by chance.
