# replica-signs-into-pair

State: fixed. Rank 1.

- **Found by:** a model tester, by reading, before any release had it.
- **How it showed:** It wasn't tried. Any replica's key, even a revoked one, could sign a certificate that passed as an area's other copy, and so read or replace its inputs.
- **Cause:** The link between copies accepted any renewal of its certificate, and knows no revocations.
- **Fix:** It accepts only the key that the authority certified, which a renewal keeps as `first.pem`.
- **Cost:** That link's key changes only when the operator rotates it.
- **Test:** `a_renewed_copy_is_answered_but_not_whoever_a_replica_calls_one`, in `crates/protocol/tests/pair.rs`.
