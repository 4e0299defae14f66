# clock-step-ages-inputs

State: fixed. Rank 3.

- **Found by:** a model tester, on the real programs.
- **How it showed:** The machine's clock was stepped an hour ahead. The area went by the replicas' time, but took fresh files for too old, and withdrew its summary and its outputs.
- **Cause:** Ages were read off the machine's clock.
- **Fix:** From the first look at a file, its age grows by the steady clock. A step counts only as far as the replicas confirm it, as after a suspend.
- **Cost:** None. A new process knows only the files' own dates, so a restart after a step needs new deliveries.
- **Test:** `tests/bugs/outputs/clock-step-ages-inputs.py`, and a test in `crates/area/src/station/ages.rs`.
