# renamed-draft-taken-for-cut

State: fixed. Rank 1.

- **Found by:** a model tester, on the fix of `restart-seals-cut-list`. No release has it.
- **How it showed:** A draft that was begun before the last delivery was renamed in during a stop, and refused as written in place. An area had no outputs, and a scheduler used a line that was out.
- **Cause:** Its dates alone made it seem edited while in force.
- **Fix:** It must also have a second link, or have changed later than its folder.
- **Cost:** A cut list whose owner is changed, before another delivery and a restart, passes for whole.
- **Test:** `tests/bugs/deliveries/renamed-draft-taken-for-cut.py` and `renamed-draft-drops-outage.py`, which failed without the fix.
