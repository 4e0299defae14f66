# queued-outage-moves-to-another-branch

State: fixed. Rank 1.

- **Found by:** a model tester, on `3027a093`.
- **How it showed:** A scheduler that was cut off got an outage by row, and then a reordered case. Both came into force, and the schedule put 90 MW on the line that was out.
- **Cause:** Each file's lowest document was judged together, so the earlier list passed for a mended one.
- **Fix:** The list must mean in the new case what it meant in its basis. Where only one of the two can enter, the case gives way, and it never overtakes a list that came well before it. [The design](../fitting-lists.md) has the rules.
- **Cost:** A renumbering and a real change of a list that are found together need `flexgate deliver`.
- **Test:** `every_row_keeps_its_meaning_and_nothing_is_refused_needlessly`, and `tests/bugs/deliveries/queued-outage-moves-to-another-branch.py`.
