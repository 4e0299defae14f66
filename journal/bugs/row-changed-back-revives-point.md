# row-changed-back-revives-point

State: fixed. Rank 1.

- **Found by:** a model tester, after the points left the files. No release has it.
- **How it showed:** Beside an invalid point, a row went from open to closed and back. The old closed state returned, at 125%.
- **Cause:** Rows were compared by value, and had no time.
- **Fix:** That of [dead-link-overrules-later-row](dead-link-overrules-later-row.md).
- **Cost:** None.
- **Test:** `tests/bugs/gateway/row-changed-back-revives-point.py`, which failed without the fix.
