# wipe-forgets-removed-tie

State: fixed. Rank 1.

- **Found by:** a model tester, on the fix of `new-tie-withdraws-outputs`. No release has it.
- **How it showed:** After `remove-tie` and a wipe, an area counted on a section that it no longer fed, at 125%.
- **Cause:** With no news of a tie, it was taken for a new one.
- **Fix:** A tie is new only if the record saw it come into the config. Otherwise the area holds, as 0.4.0 did.
- **Cost:** One more entry in the journal.
- **Test:** `tests/bugs/gateway/wipe-forgets-removed-tie.py`, which failed without the fix.
