# restart-in-outage-loses-to-older-list

State: open. Rank 2.

- **Found by:** a model tester, on the fix of [clock-step-revives-older-list](clock-step-revives-older-list.md). No release has it.
- **How it showed:** With the registry down, a scheduler started, got the later of two lists, and was restarted. The earlier list stood, with an alarm.
- **Cause:** Every restart doubted a time that only the machine's clock had given.
- **Fix:** The scheduler saves when its clock says that the machine booted, and doubts only if that has moved.
- **Since documents:** Numbered lists need no clock. Of two plain ones that both got 202, the first to reach the registry stands, and the other is refused with an alarm. `--plain` shows that.
- **Cost:** None.
- **Test:** `tests/bugs/deliveries/restart-in-outage-loses-to-older-list.py`.
- **Still open:** The later plain list is dropped unless someone delivers it again, though 0.5.0 ordered the two. `tests/bugs/deliveries/restart-in-outage-loses-to-older-list.py --plain --once` shows that, as an expected failure.
