# restart-over-roll-holds

State: open. Rank 1.

- **Found by:** a model tester, on the first form of [the delivery log](../deliveries.md).
- **How it showed:** A forecast that starts with the next period came during a stop of 2 s. The running period had no outputs, with an alarm: 150%. 0.4.0 keeps them.
- **Cause:** It is the price of fixing [restart-brings-back-old-row](restart-brings-back-old-row.md). The area finds the same files whether or not another forecast came first, so nothing there can tell the two apart. A forecast that includes the running period avoids both.
- **Test:** `tests/bugs/deliveries/restart-over-roll-holds.py`, an expected failure.
