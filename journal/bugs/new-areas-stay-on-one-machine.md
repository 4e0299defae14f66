# new-areas-stay-on-one-machine

State: fixed. Rank 3.

- **Found by:** a model tester, on 0.6.0.
- **How it showed:** Nine new areas, each with a line in its `config.toml` before it was enrolled, all started on the machine that had their folders.
- **Cause:** An area was placed only once, when its config was still incomplete.
- **Fix:** One that has never run is placed again before each start.
- **Cost:** None.
- **Test:** `tests/bugs/copies/new-areas-stay-on-one-machine.py`.
