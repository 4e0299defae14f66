# announced-switch-counts-at-once

State: fixed. Rank 1.

- **Found by:** a model tester, while this release was being made.
- **How it showed:** An area delivered a row of its switching plan, dated 25 minutes ahead. The feeder changed at once, and the neighbour's running outputs loaded its line to 147%.
- **Cause:** The ledger took any date up to the end of the open cycle's first period for a fast clock's, and cut it back to the present.
- **Fix:** In a live exchange, a report that is over a minute ahead moves no section without a dispute, and settles none. Nothing tells a plan from a fast clock.
- **Cost:** A plant whose clock is over a minute fast now disputes each switch that it reports first, until a later report or an administrator settles it. A row that is further ahead is still retried until the registry takes it, and then disputes the tie. A new command in log version 9.
- **Test:** `tests/bugs/orders/announced-switch-counts-at-once.py`, and the transcript `untimely_switches`.
