# recover-is-forgotten

State: fixed. Rank 2.

- **Found by:** a model tester, on 0.6.0.
- **How it showed:** `pool recover`, given just after a folder was restored, waited out its patience, and the area stayed down.
- **Cause:** The copy judged by its backup's homes that it was still named, and so needed no leave. A restart forgot the leave too.
- **Fix:** The command repeats its request until the area runs. A leave that outlived the command could let that copy race the real standby later, so none is stored.
- **Cost:** It must be repeated if its patience runs out, which it says.
- **Test:** `tests/bugs/copies/recover-is-forgotten.py`.
