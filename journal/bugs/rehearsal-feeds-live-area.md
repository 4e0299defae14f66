# rehearsal-feeds-live-area

State: fixed. Rank 1.

- **Found by:** a model tester, on `3027a093`.
- **How it showed:** A copy of an area's folder, pointed at a rehearsal, passed a practice list to the live standby. A line carried 150%.
- **Cause:** The link checked the area's key, and not the kind of cluster.
- **Fix:** Each end's greeting says whether it is a rehearsal's, and the two must agree. That covers the journal, the readings, the archive, renewed keys and a gateway that uses the area's key.
- **Cost:** One byte in the link's greeting.
- **Test:** `tests/bugs/copies/rehearsal-feeds-live-area.py`, and `a_copy_of_any_name_is_reached_but_only_from_its_own_kind_of_cluster`.
