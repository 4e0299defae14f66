# second-converter-ignored

State: open. Rank 3.

- **Found by:** a model tester's control for [tripped-converter-holds-voltage](tripped-converter-holds-voltage.md).
- **How it showed:** A becalmed farm with two DC lines is called unsecured against either's trip, though the other could hold it.
- **Cause:** An island with no responding generator has no power flow once it loses any DC line.
- **Fix:** None. Releasing only the tripped line's bus, and moving the balance to another's, is untried.
- **Cost:** None.
- **Test:** Its script, an expected failure.
