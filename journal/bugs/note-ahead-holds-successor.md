# note-ahead-holds-successor

State: open. Rank 3.

- **Found by:** a model tester, on `b8e59035`.
- **How it showed:** With 100 ms between a pool's machines and a list every second, 8 of 11 handovers made the successor hold for 0.5 to 0.8 s. A developer later saw the same at a pair.
- **Cause:** The registry noted a document before the standby had it, so the successor knew that it lacked one.
- **Fix:** The note waits up to 1 s for the standby: always during a handover, and in a pool whenever that keeps up. A handover also waits while the standby lacks a noted document.
- **Cost:** For that second, a successor after a crash doesn't know that it lacks the document. Its sender has had no 200. One that comes in a handover's last moment, and takes over 1 s to cross, can still make the successor hold.
- **Test:** `a_handover_neither_notes_a_document_ahead_of_the_standby_nor_passes_over_one_that_was`.
- **Still open:** The hold that the cost describes, where the manual promises no gap. No test shows it, since the document must come within that moment.
