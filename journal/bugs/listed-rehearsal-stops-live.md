# listed-rehearsal-stops-live

State: open. Rank 3.

- **Found by:** a model tester, on `55ec382`.
- **How it showed:** A rehearsed restore runs on a spare that a live replica's config lists. When that replica restarts, both other live ones exit.
- **Cause:** By the tester's reading, a replica gives out its boots before it checks that the call is for its number. A rehearsal has the live cluster's name and numbers, so its starts pass for rivals.
- **Fix:** None was tried. The number could be checked first. The manual says to rehearse out of reach.
- **Cost:** None.
- **Test:** `tests/bugs/history/listed-rehearsal-stops-live.py`. It is an expected failure.
