# cut-off-standby-confirms-old-tie

State: fixed. Rank 1.

- **Found by:** a model tester.
- **How it showed:** A standby was paused while its area reported a switch. The active copy was lost, and an override lost the switch. The standby confirmed the old feeder, and the neighbour passed a schedule that loaded its line to 125%.
- **Cause:** A standby that had once been sent the record counted as having every switch, however long it was then out of touch.
- **Fix:** A copy that takes over from the other may always lack a switch, since it can't tell whether that one died or ran on. If a tie is then to be confirmed, it waits for the other's answer.
- **Cost:** If the active copy is lost between an override and its confirmation, the standby and its neighbour hold until the tie is reported again, even if no switch was lost.
- **Test:** `tests/bugs/saved/cut-off-standby-confirms-old-tie.py`, which failed without the fix.
