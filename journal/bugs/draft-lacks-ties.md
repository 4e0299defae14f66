# draft-lacks-ties

State: fixed. Rank 2.

- **Found by:** a run of 3,800 areas on many machines, before any release had it.
- **How it showed:** Both storms' drafts were refused, with "its ties are not the frozen ones". Publishing then took 3 to 5 s and verifying 4, against 0.4 and 2 with a draft. The schedules were right.
- **Cause:** A solve that begins ahead of the gate is given no ties, since it needs none. Its schedule got them afterwards, but its draft didn't.
- **Fix:** A solve hands over only setpoints. The draft is made from the gate's own frozen state, which is read during the 50 ms that it waits anyway.
- **Cost:** One more read of the frozen state for each draft.
- **Test:** `a_draft_has_the_ties_and_the_refreezes_of_the_gate`.
