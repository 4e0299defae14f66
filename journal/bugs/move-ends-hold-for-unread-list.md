# move-ends-hold-for-unread-list

State: fixed. Rank 2.

- **Found by:** a model tester, on `3027a093`.
- **How it showed:** A list with no marker held the area. A move ended the hold, and took the list to `.left`.
- **Cause:** A handover asked only whether the standby was worse off, and a leaving copy looked only at kept documents.
- **Fix:** Such files are in [the manifest](../manifest.md). While one lies in either folder the area has no standby, is not handed over, and that copy doesn't leave. After a failure the standby still takes over, and doesn't hold for a file that it never saw. It raises an alarm once that machine returns.
- **Cost:** A drain waits until someone delivers or removes the file.
- **Test:** `tests/bugs/copies/move-ends-hold-for-unread-list.py`, and `whatever_a_copy_lacks_is_told_and_never_lost` in `crates/simulation`.
