# dropped-area-loses-declared-miss

State: fixed. Rank 1.

- **Found by:** a model tester, with a script on the released program.
- **How it showed:** An area whose summary the solve dropped got room for a guess, and its declared miss took a line to 117.9%.
- **Cause:** A solve that began before the gate knew no declared misses, and was compared with the gate only for areas that had no summary.
- **Fix:** An area's status has its declared miss. The early solve stands only if the miss is the frozen one for every area that ends on fallback, or whose summary states none. The line reaches 96.4%.
- **Cost:** A solve that began early is made again if such an area declares another miss before the gate.
- **Test:** `tests/bugs/schedules/dropped-area-loses-declared-miss.py`.
