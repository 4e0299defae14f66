# owed-move-overrules-later-row

State: fixed. Rank 1.

- **Found by:** a model tester, after the points left the files. No release has it.
- **How it showed:** While the area was down, a breaker closed, its point turned invalid, and a row said that it was open. Valid outputs then loaded the line to 147%.
- **Cause:** Any move that was new to the area outranked the row.
- **Fix:** That of [dead-link-overrules-later-row](dead-link-overrules-later-row.md).
- **Cost:** The area can't order two things that it both missed, so it holds until one delivery.
- **Test:** `tests/bugs/gateway/owed-move-overrules-later-row.py`, which failed without the fix.
