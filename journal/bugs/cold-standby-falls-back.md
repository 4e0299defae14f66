# cold-standby-falls-back

State: open. Rank 3.

- **Found by:** `bench/standby.py`, with 70 areas on four busy cores.
- **How it showed:** After a machine was wiped, 9 areas were on fallback at a gate 30 s later. After a kill, a pause or a cut, none was. A handover withdraws the summary too.
- **Cause:** Probably that the standby's solver starts from nothing. That is not confirmed.
- **Fix:** None yet. It should start from the shipped proof, and a handover should keep the summary.
- **Cost:** None.
- **Test:** None.
