# archive-keeps-damage

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** After one flipped bit in the archive, four more cycles were archived unprovable.
- **Cause:** A copy was judged by its length.
- **Fix:** The archived pages are checked, and copied again if `state` has them whole.
- **Cost:** Reading a day's pages from the archive each cycle.
- **Test:** `tests/bugs/inputs/archive-keeps-damage.py`, which shows the bug on `0e0760a`.
