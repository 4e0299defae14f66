# cut-list-disputes-revision

State: fixed. Rank 2.

- **Found by:** a model, in [the work on 0.6.0](../pool.md).
- **How it showed:** A copy of a list that was cut short reached the standby first. Both copies then called that revision invalid, though the whole list had been accepted. The area held, and a line reached 150%.
- **Cause:** Two contents under one revision are a conflict, and neither stands.
- **Fix:** The accepted bytes stand if the others are only their start, and came no more than a minute after them. Whether an upload was cut or a number was used again, the accepted ones are then meant. The other sender still gets 409, with its alarm.
- **Rejected:** Letting the noted bytes stand, since those may be the cut ones. Demanding that the cut one came first failed one run of two, since a document's age grows on its way to the other copy. A shorter list that came much later stays a dispute, since it may be a true one under a reused number.
- **Cost:** A feed that reuses a number within a minute, at a standby that is cut off, for the same list without its last rows, gets only the alarm.
- **Test:** `tests/bugs/deliveries/cut-list-disputes-revision.py`.
