# cut-list-disputes-revision

State: open. Rank 2.

- **Found by:** a model, in [the work on 0.6.0](../pool.md).
- **How it showed:** A copy of a list that was cut short reached the standby first. Both copies then called that revision invalid, though the whole list had been accepted. The area held, and a line reached 150%.
- **Cause:** Two contents under one revision are a conflict, and neither stands. The bytes that the registry has noted could.
- **Tried:** None yet.
- **Test:** `tests/bugs/deliveries/cut-list-disputes-revision.py`, an expected failure.
