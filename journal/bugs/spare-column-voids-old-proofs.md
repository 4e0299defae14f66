# spare-column-voids-old-proofs

State: fixed. Rank 2.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** An area of 0.3.0 had the spare column `p_max_percent`. No command would prove its archive again.
- **Cause:** The check for misspelt columns gained the unit `percent`, and applied it to earlier releases' files too.
- **Fix:** That unit doesn't count where a stored proof is checked.
- **Cost:** None.
- **Test:** Its script, which failed without the fix.
