# console-words-mislead

State: open. Rank 3.

- **Found by:** a model tester, in a browser, on 0.6.0.
- **How it showed:** A skipped cycle's address says "no such record", and a release reads "active by an administrator". An operator's timeline has other parties' revocations and notes. One page gave an overload as both 10.13 and 10.14 MVA, and "The first 20 of 24" was out of sight.
- **Cause:** The first is the console's one text for anything that isn't found. The second is the ledger's, which names the new standing. The others weren't traced.
- **Tried:** None yet.
- **Test:** Two expected failures in `crates/console/browser/test_surroundings.py` show the first two.
