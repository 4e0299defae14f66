# old-release-label-passes-audit

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** An area ran 0.3.0, which passed over a line's rating, in a newer exchange. The line was at 300%, and `audit --proof` passed with a warning.
- **Cause:** The proof's own label decided whether an earlier reading of the files was excused.
- **Fix:** The schedule decides, since its ID covers its findings, which only 0.4.0 and later have. Under such a schedule the set must be safe on today's reading.
- **Cost:** During an upgrade, the audit of an area that is still on 0.3.0 fails where that release misreads its files. `reprove` and `check` have no schedule, and still only warn.
- **Test:** Its script, which failed without the fix.
