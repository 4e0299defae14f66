# late-reading-unpays-other-area

State: fixed. Rank 2.

- **Found by:** a model tester, on `215113ca`.
- **How it showed:** A period that was passed and read was skipped again after the exchange had gone back, and another area sent late readings for it. The first area's own statement paid 6.75, and the administrator's 0.
- **Cause:** A statement chose one of the period's two cycles for all the lines that its caller could see.
- **Fix:** It chooses for each area.
- **Cost:** One such period's lines may name different cycles.
- **Test:** `tests/bugs/payments/late-reading-unpays-other-area.py`, which failed without the fix.
