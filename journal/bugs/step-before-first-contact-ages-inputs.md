# step-before-first-contact-ages-inputs

State: fixed. Rank 3.

- **Found by:** a model tester, on the real programs, attacking the fix of [clock-step-ages-inputs](clock-step-ages-inputs.md).
- **How it showed:** An area started an hour slow and cut off, got readings, and had its clock set. `meter.csv` was then "older than its limit of 1800 s", 20 s after it came.
- **Cause:** A file's age went by the steady clock only once it was in force. By the slow clock this reading was in the future, so it was refused at first, and taken after the step.
- **Fix:** The steady count starts when a file is first parsed, whether or not it is taken.
- **Cost:** None.
- **Test:** `tests/bugs/outputs/step-before-first-contact-ages-inputs.py`, seen to fail without the fix.
