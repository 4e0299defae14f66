# handover-fails-after-move

State: open. Rank 3.

- **Found by:** a model tester, once, just after a gate.
- **How it showed:** After a complete move, `handover` failed with "the other copy is active, but has no summary". The area could make none before it either.
- **Cause:** Probably that a copy which has yet to report trouble is taken to have a summary. That is not confirmed.
- **Fix:** None was tried.
- **Cost:** A false failure. The command is safe to repeat.
- **Test:** None.
