# one-replica-confirms-wrong-clock

State: fixed. Rank 2.

- **Found by:** a model tester, on the first fixes to the area's clock.
- **How it showed:** An area and the replica that it called were both 10 minutes fast. Its outputs went 10 minutes early, with no warning.
- **Cause:** One replica that agreed ended the check.
- **Fix:** Every check asks them all. One that agrees only lets the outputs go on meanwhile.
- **Cost:** A ping a minute from each area to every replica.
- **Test:** `tests/bugs/outputs/one-replica-confirms-wrong-clock.py`, which shows the bug on the build before the fix.
