# certified-exchange-refused-for-tap-step

State: open. Rank 2.

- **Found by:** a model tester, on the fix of `split-trade-jumps-band`, which caused it.
- **How it showed:** Behind split busbars with a capacitor, `dispatch` refused 7 of 72 certified exchanges on the set's edge, because of the tap step. 23 of 400 random substations with a shared exchange had such a point among 12. The six refusals that the tester replayed were right.
- **Cause:** `dispatch` aims its blend again at each voltage. Near the edge, neighbouring witnesses make nearly one exchange with very different splits, so cancelling 0.12 Mvar of swing moved 1.6 Mvar between busbars. The guard leaves no room for that.
- **Fix:** None has been tried: it was found late. `dispatch` could keep one blend across the band, and trim only its miss. The earlier fix stays, since without it these outputs were given, and were unsafe.
- **Cost:** None.
- **Test:** `tests/bugs/sets/certified-exchange-refused-for-tap-step.py`, expected to fail.
