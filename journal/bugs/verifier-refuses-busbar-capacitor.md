# verifier-refuses-busbar-capacitor

State: open. Rank 3.

- **Found by:** a model tester, on 0.4.0.
- **How it showed:** `check --verifier-only` refuses a summary whose boundary loads its transformer to at most 96%.
- **Cause:** Not traced.
- **Fix:** None was tried.
- **Cost:** None.
- **Test:** `tests/bugs/certify/verifier-refuses-busbar-capacitor.py`, an expected failure.
