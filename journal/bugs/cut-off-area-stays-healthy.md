# cut-off-area-stays-healthy

State: fixed. Rank 3.

- **Found by:** a model tester, on the first fixes to the area. `0e0760a` has it too.
- **How it showed:** An area that was cut off through two gates kept `/health` at 200.
- **Cause:** Only a withdrawal noticed a cut.
- **Fix:** A check of the clock that no replica answers raises a warning, which fails `/health`.
- **Cost:** It can take a minute, and a trial makes no such checks.
- **Test:** `tests/bugs/outputs/cut-off-area-stays-healthy.py`, which shows the bug on the build before the fix.
