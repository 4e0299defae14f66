# recover-loses-its-folder

State: fixed. Rank 3.

- **Found by:** a model tester, on 0.6.0.
- **How it showed:** `pool recover` failed with "has no process" for a folder that was backed up before its area's first start.
- **Cause:** The pool takes such a folder for a new area, and sends it to another machine.
- **Fix:** A machine remembers where it has sent such a folder, and `pool recover` follows it there.
- **Test:** `tests/bugs/copies/recover-is-forgotten.py --plain`.
