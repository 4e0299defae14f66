# edited-limits-pass-old-summary

State: fixed. Rank 2.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** `voltage_margin_pu` was added after 0.3.0 had made a summary. `check` passed a set at 1.10 pu against 1.05, and blamed that release.
- **Cause:** An earlier release's reading dropped the keys that it would have refused.
- **Fix:** Such a key shows an edit, so the set must then be safe on today's reading. That holds for `regulators` and `locked` too, and for the keys that 0.1.0 lacked.
- **Cost:** None. An edit that the earlier release would have passed over, such as a new column, still can't be told from its files.
- **Test:** Its script, which failed without the fix.
