# old-409-blocks-handover

State: open. Rank 3.

- **Found by:** a model tester, on `b8e59035`.
- **How it showed:** A copy that had answered one late document with 409 was not ready for a handover as the standby. `drain` and `balance` waited with no end, and `pool status` showed nothing wrong.
- **Cause:** That warning counts as the standby's trouble.
- **Fix:** None. `385b75ad` stopped counting the warning, and also let a handover go ahead without a summary after half its patience. Then `handover-ignores-standbys-refusal` failed in two of three CI runs:
  15 s after a handover, the successor had no outputs, and a line was at 150%. It held in five runs on a quiet machine. We guessed that the standby had kept the cut list, but that gives 422, not 409.
  The cause is not known, so both changes were undone. A handover that waits leaves the outputs standing.
- **Test:** None in the project.
