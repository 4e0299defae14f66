# transfer-by-api-keeps-sellers-keys

State: fixed. Rank 1.

- **Found by:** a model tester, on `3027a093`.
- **How it showed:** A program retired an area and enrolled it under its buyer. The seller's key then read the buyer's summary.
- **Cause:** Access goes by the area's name. Only the command `admin enrol` revoked the certificates, in a call of its own.
- **Fix:** The ledger's enrolment revokes them itself whenever the operator changes, with any that was shown with a date ahead, and makes the seller's summary stale. It spares them only if all were revoked after the area was retired, as the command does, so a buyer's that was signed since then stands. Log order decides that: our first try compared the two orders' times, and shut the buyer out where the clocks differed. The registry answers once the second has passed, since certificates are dated in whole seconds.
- **Cost:** A transfer through the API takes up to a second longer, and every `Enrol` makes one more read. A new command in log version 9. Without the authority's folder, the registry can't tell a seller's unused certificate that was dated ahead from the buyer's, so `admin enrol` still gives its own order first.
- **Test:** `tests/bugs/orders/transfer-by-api-keeps-sellers-keys.py`, and the transcript `transfers`.
