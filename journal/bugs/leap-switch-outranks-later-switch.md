# leap-switch-outranks-later-switch

State: open. Rank 3.

- **Found by:** a model tester, on `fc99295d`.
- **How it showed:** A tie moved while every clock was a day ahead. After the exchange had gone back, both areas reported that it had moved back, and it was disputed, with an alarm.
- **Cause:** The tie keeps the leap's date for its last switch, so a true one looks like late news.
- **Fix:** None has been tried. [Going back](../going-back.md) could cut such dates to the present.
- **Cost:** An administrator must settle the tie with `set-feeder`.
- **Test:** `tests/bugs/cluster/leap-switch-outranks-later-switch.py`, an expected failure.
