# feasible-day-refused

State: fixed. Rank 2.

- **Found by:** a model tester, on this round's fixes.
- **How it showed:** Two small areas with limits on the exchange got no summary, though each has a day with 0.1 MVA to spare.
- **Cause:** The local search for centres missed the window. The last resort took only the stores' outputs from the set without those limits, at the window's edge, and then searched for centres again.
- **Fix:** It takes the whole dispatch as a centre if that search fails, and then tries a day deep inside the window. It now runs for an area with no stores too.
- **Cost:** A refusal for a limit takes longer where the exchange has limits.
- **Test:** `tests/bugs/certify/feasible-day-refused.py`. The tester's other three areas were not run.
