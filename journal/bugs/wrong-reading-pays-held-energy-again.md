# wrong-reading-pays-held-energy-again

State: open. Rank 2.

- **Found by:** a model tester, as a lead beside [short-outage-pays-held-energy-again](short-outage-pays-held-energy-again.md).
- **How it showed:** An order kept 0.125 MWh in a battery. One reading said that it was empty and stood at a gate, and the next was right again. The area was paid 125, in place of 62.50.
- **Cause:** The count of held energy is cut to what the battery holds (`Store::held_if_idle`), as a true loss needs. When the next reading brings the energy back, it passes for the battery's own, so the plan gives it again.
- **Why it is open:** There was no time, and no fix has been tried. Leaving the count uncut would falsify the plan after a true loss, as in [outage-counts-as-held-energy](outage-counts-as-held-energy.md). The record would have to keep what a reading cut and the charge that it then expected, and give back as much as a later reading exceeds that. This needs a new entry in the area's journal.
- **Test:** `tests/bugs/payments/wrong-reading-pays-held-energy-again.py`, an expected failure.
