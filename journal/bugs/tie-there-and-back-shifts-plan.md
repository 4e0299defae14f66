# tie-there-and-back-shifts-plan

State: fixed. Rank 1.

- **Found by:** a model tester, on the fix of [moved-section-is-paid](moved-section-is-paid.md). No release has it.
- **How it showed:** A section went to the neighbour and came back, with a meter reading between, all before the period began. An idle area was paid 29.11, and its neighbour 133.65 for a delivery worth 70.98.
- **Cause:** Each report was booked at the section's last declared figure. After the gate, that is the next period's, so a move and its undoing didn't cancel.
- **Fix:** The ledger keeps each section's figure as a gate closes, for eight cycles, and for a week if the section has moved in that period.
- **Cost:** Sixteen figures for each tie, in a replica's memory and snapshots. A switch that is first reported over two hours late still counts at the last declared figure.
- **Test:** `tests/bugs/payments/tie-there-and-back-shifts-plan.py`, also with `--once`.
