# set-clock-ages-fresh-input

State: open. Rank 2.

- **Found by:** a model tester's soak of documents.
- **How it showed:** Readings came while the machine's clock was an hour off. The clock was set, and the area restarted. It called them older than their limit, and had no summary until the next ones came.
- **Cause:** A document's arrival is stored by the machine's clock. A running area carries its age on by the boot clock, but the next process has only the stored date.
- **0.5.0:** It ages a file by its date in the same way. The script holds there, but only since its shifted clock leaves the kernel's file dates alone.
- **Fix:** None yet. The arrival would have to be stored by the registry's time, and corrected for documents that came before the area knew that.
- **Test:** `tests/bugs/inputs/set-clock-ages-fresh-input.py` is expected to fail.
