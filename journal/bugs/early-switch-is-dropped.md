# early-switch-is-dropped

State: fixed. Rank 1.

- **Found by:** a model tester, on this round's fixes.
- **How it showed:** A switch was dated an hour ahead, so the registry couldn't yet take it. The next `ties.csv` was about another tie, and the first was forgotten. Outputs came back for the old topology, with a line at 147%.
- **Cause:** The fix of `next-switch-erases-last` dropped a refused switch as soon as no file held it.
- **Fix:** It is dropped only once `ties.csv` has had another row for that tie, or the tie has left the config. A row of `ties.saved.csv` doesn't count, since it may be older.
- **Cost:** An empty `ties.csv` no longer takes a refused row back. Deliver the tie's true last switch.
- **Test:** `a_refused_switch_waits_until_another_of_its_tie_comes` in `crates/area/tests/ties`, seen to fail without the fix.
