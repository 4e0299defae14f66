# queued-readings-are-lost

State: open. Rank 1.

- **Found by:** a model tester, on the fix of [queued-forecasts-pass-for-one](queued-forecasts-pass-for-one.md).
- **How it showed:** Five `charge.csv`, each for one store, were renamed in back to back. An empty store was told to give power: 119%, with no alarm, in two runs of three. With 50 ms between them all are taken.
- **Cause:** A file was replaced before the listener could open it. The inbox knows that it missed one, but the area doesn't heed that.
- **Fix:** None tried. The bytes are gone, but the area could hold and raise an alarm until it is told again. Files sent by `PUT` don't overtake each other.
- **Test:** `tests/bugs/deliveries/queued-readings-are-lost.py`, an expected failure that may hold by chance.
