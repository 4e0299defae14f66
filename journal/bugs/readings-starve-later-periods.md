# readings-starve-later-periods

State: fixed. Rank 3.

- **Found by:** a model tester, on [the longer wait of later periods](../leisure.md). The program before that holds.
- **How it showed:** Three areas shared a core, and their batteries were read every 20 s. `devices.csv` had only its first period for as long as that went on.
- **Promise:** docs/area.md: the later periods are back within two minutes.
- **Cause:** Each reading's summary counted as a rush, and each reading replaced the search, whose two minutes then began again.
- **Fix:** The wait counts from the first search for that schedule that didn't end.
- **Test:** `tests/bugs/outputs/readings-starve-later-periods.py`, and `a_search_that_replaces_another_goes_on_with_its_wait`.
