# regulator-excuses-any-tolerance

State: fixed. Rank 3.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A tolerance of 0.0006 MVA was edited to 1,000. Both checks passed it.
- **Cause:** With any regulator or switched shunt, nothing bounded the tolerance from above.
- **Fix:** Nudges are always held to 1%. The rest must be the fast prover's own figure, or within three times the verifier's bound on the dead bands.
- **Cost:** None.
- **Test:** Its script, which failed without the fix.
