# restart-blocks-renumbered-network

State: fixed. Rank 2.

- **Found by:** a model tester, on `3027a093`.
- **How it showed:** The renumbered `devices.csv` was `PUT`, the area restarted, and the network then got 422. The devices stayed at wrong buses, with a line at 125%.
- **Cause:** What a list had said before its last change was only in memory.
- **Fix:** An area keeps that document for a period. A scheduler finds it in the registry's history, so the two needn't go to the same one. [The design](../fitting-lists.md) has the rules.
- **Cost:** A list may go ahead by 15 minutes at most. A scheduler that restarts between the two, and can't reach the registry, still refuses the case.
- **Test:** `every_row_keeps_its_meaning_and_nothing_is_refused_needlessly`, and `tests/bugs/deliveries/restart-blocks-renumbered-network.py`.
