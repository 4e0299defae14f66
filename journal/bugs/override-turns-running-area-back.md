# override-turns-running-area-back

State: fixed. Rank 1.

- **Found by:** a model tester.
- **How it showed:** An override lost a switch, and the area that had reported it was down. Its running neighbour wrote outputs for the old feeder again, which loaded its line to 125%.
- **Cause:** That of [restored-area-resumes-on-old-tie](restored-area-resumes-on-old-tie.md).
- **Fix:** The same. A running area holds if the doubt comes with any change of its ties, or once the neighbour is found silent.
- **Cost:** After an override, an area whose neighbour is down has no outputs, even if no switch was lost.
- **Test:** `tests/bugs/saved/override-turns-running-area-back.py`, also with `--unheard`. Both failed without the fix.
