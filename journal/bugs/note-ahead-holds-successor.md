# note-ahead-holds-successor

State: open. Rank 3.

- **Found by:** a model tester, on `b8e59035`.
- **How it showed:** With 100 ms between a pool's machines and a list every second, 8 of 11 handovers made the successor hold for 0.5 to 0.8 s. A developer later saw the same at a pair.
- **Cause:** The registry noted a document before the standby had it, so the successor knew that it lacked one.
- **Fix:** During a handover the note waits up to 5 s for the standby, and for 10 s after the standby was last found ready, which outlasts its claim. At other times a pool's note waits up to 1 s. A handover also waits while the standby lacks a noted document.
- **Cost:** While the note waits, a successor after a crash doesn't know that it lacks the document. Its sender has had no 200.
- **Reopened:** On a machine loaded to several times its cores, the script saw a gap in five runs of eight, and in four of eight on `3848b717`.
- **Test:** `tests/bugs/copies/note-ahead-holds-successor.py`, and `a_handover_neither_notes_a_document_ahead_of_the_standby_nor_passes_over_one_that_was`. Without the fix the script's area never moves, so the hold itself was not seen again.
