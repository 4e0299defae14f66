# mended-plant-fails-schedule

State: fixed. Rank 1.

- **Found by:** a model tester, on the real programs. 0.2.0 has it too.
- **How it showed:** A plant was out of service when the summary was made, and back before the schedule was verified. That failed on a battery's energy limit, and left the area with no outputs.
- **Cause:** Blends put a plant that the proof lacks at the top of its range, and the stores took up all of its power. [Mending](less-load-fails-schedule.md) alone didn't help: by the first period that failed, the battery was full.
- **Fix:** Such a plant stands at its least. Mending may still raise it, where the exchange needs that.
- **Cost:** The plant is curtailed until a schedule rests on a summary that has it.
- **Test:** `tests/bugs/networks/mended-plant-fails-schedule.py`, seen to fail without the fix, and `a_plant_that_the_proof_lacks_gives_nothing` in `crates/summariser/tests/summaries/cycles.rs`.
