# listed-rehearsal-stops-live

State: fixed. Rank 3.

- **Found by:** a model tester, on `55ec382`.
- **How it showed:** A rehearsed restore runs on a spare that a live replica's config lists. When that replica restarts, both other live ones exit.
- **Cause:** A replica gives out its boots before it checks that the call is for its number. A rehearsal has the live cluster's name and numbers, so its starts pass for rivals.
- **Fix:** A replica checks the number before it takes or gives any boots.
- **Cost:** None.
- **Test:** `tests/bugs/serving/listed-rehearsal-stops-live.py`, seen to fail without the fix.
