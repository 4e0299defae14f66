# last-drain-forgets-stopped-area

State: fixed. Rank 1.

- **Found by:** a model tester, on 0.6.0.
- **How it showed:** In a pool of two, the manual's steps removed a machine that had the only copy of a stopped area.
- **Cause:** A plain drain looked only at running processes, and `--empty` was refused there.
- **Fix:** With one other machine at work, any drain waits for an area that no other machine has. `--empty` works there, and waits for every area that has no process. The manual now removes a machine only by `--empty`. A plain drain passes a stopped area that has two copies, since a restart loses nothing, and names it.
- **Cost:** An upgrade step.
- **Test:** `tests/bugs/copies/last-drain-forgets-stopped-area.py`, `tests/bugs/copies/drain-ends-on-the-machines-word.py`, and the tests in `commands/pool/drain.rs`.
