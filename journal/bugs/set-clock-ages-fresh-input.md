# set-clock-ages-fresh-input

State: open. Rank 2.

- **Found by:** a model tester's soak of documents.
- **How it showed:** Readings came while the machine's clock was an hour off. The clock was set, and the area restarted. It called them older than their limit, and had no summary until the next ones came.
- **Cause:** A document's arrival is stored by the machine's clock. A running area carries its age on by the boot clock, but the next process has only the stored date.
- **0.5.0:** It ages a file by its date in the same way. The script holds there, but only since its shifted clock leaves the kernel's file dates alone.
- **The other way round:** A reading that was stamped an hour ahead passed for new after a restart an hour later.
- **Fix:** The journal notes the age of each document in use, with the boot clock and the registry's time at that moment. A process of the same boot carries it on by the boot clock, and one of a later boot by the registry's time. The note is made again when that time is first told, or moves.
- **Limits:** Only its stamp dates a document that no process had in use, such as one that came during a stop. So does one whose note a power cut has lost, or that came in an earlier boot which never reached the registry. A standby that is sent a document after the sender's clock was set gets the age of that stamp.
- **Test:** `tests/bugs/inputs/set-clock-ages-fresh-input.py`, which failed without the fix, and a test in `crates/area/src/runner/tests/clocks.rs`.
- **Still open:** The limits above make fresh input pass for old, or old for fresh. Ageing readings by their own dates is no cure: a marker that is an hour older than its rows is also what a meter with a fast clock leaves, and those rows are stale. `tests/bugs/inputs/set-clock-ages-fresh-input.py --stopped` shows that, as an expected failure.
