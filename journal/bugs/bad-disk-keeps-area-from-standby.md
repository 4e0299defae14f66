# bad-disk-keeps-area-from-standby

State: fixed. Rank 2.

- **Found by:** a model tester, on a build of 0.7.0. No release has it.
- **How it showed:** A list was `PUT` just after the active copy's disk had failed. The area never gave way to its sound standby, and had no outputs. With a numbered list that took a minute.
- **Cause:** The [unsaved document](put-to-bad-disk-keeps-outputs.md) was used and noted, but never sent, so the standby lacked it. A standby that had it got no verdict, since that couldn't be saved either, and read the note for one only at its next review.
- **Fix:** Unsaved documents are shared, and are in the manifest. A copy with a document that has no verdict looks for one in each note.
- **Test:** `tests/bugs/copies/bad-disk-keeps-area-from-standby.py`.
