# pool-messages-mislead

State: fixed. Rank 3.

- **Found by:** a model, in [the work on 0.6.0](../leads-untried.md).
- **How it showed:** Three messages were wrong: "a proof was lost" while both archives had it, "began with another" at a replaced copy, and `pool move` naming an unrelated warning as its obstacle.
- **Cause:** The archiver said the first without looking in the archive, whenever it had another proof of that cycle from before it was displaced. A command that ran out of patience gave the area's trouble as its obstacle.
- **Fix:** The archiver looks. A command says what it waits for, and gives any other trouble as the area's status.
- **Test:** `tests/bugs/copies/pool-messages-mislead.py`, for the first.
- **Still open:** "began with another" at a replaced copy. Its steps are not known.
