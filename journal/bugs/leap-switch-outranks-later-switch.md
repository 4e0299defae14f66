# leap-switch-outranks-later-switch

State: fixed. Rank 3.

- **Found by:** a model tester, on `fc99295d`.
- **How it showed:** A tie moved while every clock was a day ahead. After the exchange had gone back, both areas reported that it had moved back, and it was disputed, with an alarm.
- **Cause:** The tie keeps the leap's date for its last switch, so a true one looks like late news.
- **Fix:** [Going back](../going-back.md) cuts such dates to a second before the present. At the present itself, the script failed whenever its switch, dated in whole seconds, came within the same one. Each neighbour's last report keeps its own, so that a repeat is still known.
- **Cost:** A switch from before the exchange has gone back still disputes the tie, since the leap's switch has no true date to compare it with.
- **Test:** `tests/bugs/cluster/leap-switch-outranks-later-switch.py`, which fails on `215113ca`.
