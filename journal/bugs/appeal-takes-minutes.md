# appeal-takes-minutes

State: fixed. Rank 2.

- **Found by:** a model tester, by fuzzing small feeders. No release had it.
- **How it showed:** Two periods of an area of seven buses had no answer after 38 CPU s. Their refusal had taken 0.02.
- **Cause:** Each of the summariser's retries [appealed](../appeals.md) afresh, and each appeal could halve its edges into thousands of cells.
- **Fix:** A day's appeals share a budget of counted work. That area is refused after 4 CPU s.
- **Cost:** Another area, which had been certified after 33 s, is refused as it was in 0.4.0.
- **Test:** `an_appeal_for_a_bus_in_a_lateral_keeps_the_bends_of_the_exchange` requires a refusal under either limit of a budget.
