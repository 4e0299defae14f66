# mended-units-block-their-case

State: fixed. Rank 1.

- **Found by:** a model tester, on `3027a093`.
- **How it showed:** A case with its generators reordered came first, and then the mended `units.csv` and `outages.csv`. The units came into force on the old case, and a wind farm with 20 MW was scheduled at 91 MW.
- **Cause:** A list counted as meant for a refused case only if it had dropped an element, and this one had only traded two.
- **Fix:** A list that came after a case has that as its basis, and waits for it unless it shows that it goes on with the old numbers. [The design](../fitting-lists.md) has the rules.
- **Cost:** While a refused case lies in the folder, a new row whose number means another element there is refused too.
- **Test:** `every_row_keeps_its_meaning_and_nothing_is_refused_needlessly`, and `tests/bugs/deliveries/mended-units-block-their-case.py`.
