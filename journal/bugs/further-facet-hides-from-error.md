# further-facet-hides-from-error

State: fixed. Rank 2.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A facet was added that withheld a 1 MW battery. `check` confirmed an `error_mva` of 0.005.
- **Cause:** The error was worked out from the rows that bound P and Q alone, without their balances.
- **Fix:** It is confirmed only if the rows are exactly those that it was worked out from.
- **Cost:** A summary with a harmless further row gets the warning too.
- **Test:** Its script, which failed without the fix.
