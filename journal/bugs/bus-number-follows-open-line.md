# bus-number-follows-open-line

State: fixed. Rank 1.

- **Found by:** a model tester, on the rewritten converter. No release has it.
- **How it showed:** In a substation with no busbar, opening a line gave the bus's number to the line's dead end, and an area's interface went with it.
- **Cause:** Both were named after the first element there.
- **Fix:** Such a bus is named after the switches at its busiest node, which no opening moves.
- **Cost:** Where that node itself is switched out, as in a ring, the rest gets a new number.
- **Test:** `a_bus_with_no_busbar_keeps_its_number_when_a_line_opens` in `tools/convert/test_sources.py`, which failed without the fix.
