# stopped-area-switches-wrong-branch

State: fixed. Rank 1.

- **Found by:** a model tester, on `3027a093`.
- **How it showed:** A stopped area found `switching.csv` and a later, reordered network. Both got 200, and a line ran at 122% with no alarm.
- **Cause:** Each file's last documents were taken to be meant for each other.
- **Fix:** The list must mean in the new network what it meant in its basis, or else say just what the one before it said. The network gives way. [The design](../fitting-lists.md) has the rules.
- **Cost:** A renumbering and a real change of a list that are found together need `flexgate deliver`.
- **Test:** `every_row_keeps_its_meaning_and_nothing_is_refused_needlessly`, and `tests/bugs/deliveries/stopped-area-switches-wrong-branch.py`.
