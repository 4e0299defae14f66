# cut-off-area-hides-stale-input

State: fixed. Rank 3.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** An area that was cut off and had no reading kept `/health` at 200.
- **Cause:** It said so only after the registry had taken the withdrawal.
- **Fix:** A withdrawal that goes unanswered for 5 s shows in `uncertified`.
- **Cost:** `/health` also fails while a cut keeps a stale summary from being withdrawn.
- **Test:** `tests/bugs/inputs/cut-off-area-hides-stale-input.py`, which shows the bug on `0e0760a`.
