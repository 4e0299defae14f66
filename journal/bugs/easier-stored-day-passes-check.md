# easier-stored-day-passes-check

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** Evidence was edited to hold its plants firm, and not to cover drift. `check` passed a set of which the area could make no point.
- **Cause:** A stored day's own `covers_drift` passed for the sign of an earlier release, whose days are compared with the files only in part.
- **Fix:** No release stored a day on those terms, so such a day is refused. Every stored day is thus compared whole, with its caps and outer limits.
- **Cost:** None.
- **Test:** Its script, which failed without the fix, and `a_stored_day_cannot_claim_an_earlier_releases_easier_terms` in `crates/grid/src/stored/mod.rs`.
