# late-pass-has-no-outputs

State: fixed. Rank 2.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** An area was killed between saving a pass and reporting it, and started after the next gate. It reported `passed`, and
  wrote no outputs.
- **Cause:** A start took earlier passes from the registry before it sent the saved one.
- **Fix:** It first sends what it owes for a period that has yet to end.
- **Cost:** Such a start waits up to 5 s for each of those schedules. After that the period is only judged.
- **Test:** The script, which fails on `7cef2689`.
