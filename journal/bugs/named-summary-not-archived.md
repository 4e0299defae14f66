# named-summary-not-archived

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** An area that was down over two gates deleted the proof that a schedule had named.
- **Cause:** Only verification archived, and an expired schedule isn't verified.
- **Fix:** A task of its own asks the registry what each ended cycle named, and archives that. No proof of an earlier cycle is removed before it has, and pages stay while a saved proof refers to them.
- **Cost:** One more read a cycle for an area with an archive. The file comes a moment after the schedule, and no longer always before the result.
- **Test:** `tests/bugs/inputs/named-summary-not-archived.py`, which shows the bug on `0e0760a`.
