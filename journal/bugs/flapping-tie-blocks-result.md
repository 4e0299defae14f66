# flapping-tie-blocks-result

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** While a neighbour's contact chattered, most results went unreported.
- **Cause:** Every report had to name the present state of the ties.
- **Fix:** `unverifiable` is taken under any state. An area sends that once switches have put its result off three times and for 5 s.
- **Cost:** Log version 5. Such a cycle has no outputs, as before.
- **Test:** `crates/ledger/tests/rules/transcripts/readings_and_disputes.txt`. The file failed when its commands were given the rules of log
  version 4; it stops at its first wrong line, so later lines were not seen to fail one by one.
  `tests/bugs/orders/flapping-tie-blocks-result.py` has the area's part.
