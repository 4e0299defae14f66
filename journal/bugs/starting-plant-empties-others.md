# starting-plant-empties-others

State: fixed. Rank 2.

- **Found by:** a model tester, with a script on the released program.
- **How it showed:** To spare a starting plant its share of a trip, the schedule took another from 150 MW to 0, for 12,747 an hour in place of 3.
- **Cause:** A plant that was held to a plan under `Pmin` kept its `response`, though it had no range.
- **Fix:** Such a plant takes no share. It still holds its voltage.
- **Cost:** None.
- **Left:** A plant with a `response` and a small range, such as a solar park at dawn, must still have room for its whole share, as the manual defines it.
- **Test:** `tests/bugs/schedules/starting-plant-empties-others.py`.
