# replaced-machine-claims-area

State: fixed. Rank 2.

- **Found by:** a model tester, on `3027a093`.
- **How it showed:** A dead machine was replaced under its name. The old one was powered on, and won the claim at the next failure.
- **Cause:** The homes held only names.
- **Fix:** Each copy has an id in `state/homes`, and the homes name the one that the active copy last met at that machine's address. A folder that was once named, and has been followed by another, may not claim. An empty disk may, as before, so a wipe needs no person.
- **Cost:** `homes` is version 2, and version 1 is read. The note has the ids. A backup from before a wipe can't claim until the active copy has met it, or `pool recover` is run.
- **Test:** `tests/bugs/copies/replaced-machine-claims-area.py`, and `whatever_a_copy_lacks_is_told_and_never_lost` in `crates/simulation`.
