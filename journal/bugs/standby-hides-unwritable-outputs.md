# standby-hides-unwritable-outputs

State: fixed. Rank 2.

- **Found by:** a model developer, from a model tester's lead.
- **How it showed:** A handover moved an area to a standby that couldn't write its outputs. The plant then had none.
- **Cause:** A waiting copy writes no outputs, so it never learnt of that.
- **Fix:** Every second it asks whether it may write that folder. If not, it has a fault, and a handover is refused.
- **Cost:** None. A disk that is only full shows through the journal, which a standby writes.
- **Test:** `tests/bugs/outputs/standby-hides-unwritable-outputs.py` failed without the fix.
