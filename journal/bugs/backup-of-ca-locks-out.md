# backup-of-ca-locks-out

State: open. Rank 3.

- **Found by:** a model tester. It came with the fix of [rotation-or-sale-misses-certificate](rotation-or-sale-misses-certificate.md).
- **How it showed:** The authority's folder was restored from before an area's last rotation. At the next one, `sign` and `accept` succeeded, and the area was then denied.
- **Cause:** That folder lacks the rotation's note, so its certificates [look like earlier ones from a fast clock](../renewal.md#certificates-that-are-dated-ahead). `sign` and `accept` work without the registry, so neither can tell.
- **Fix:** `accept` keeps the key that it replaces as a spare. A call that is denied as revoked is made again with each spare, and one that is served goes back into use. The refused key becomes a spare in turn, so a false denial loses nothing. `revoke --keep` names the cause and the remedy.
- **Rejected:** to have `accept` ask the registry, which may be out of reach just then. Also to use the spare only in memory: it would never be renewed.
- **Cost:** Old keys stay in `keys` until they have expired and another is installed. A caller that is really revoked makes one more handshake for each. The Python client doesn't fall back.
- **Test:** `a_certificate_from_a_folder_that_missed_a_revocation_locks_no_one_out`, and `tests/bugs/cluster/backup-of-ca-locks-out.py`, which fails on 0.5.0.
- **Still open:** The Python client stays locked out. `tests/bugs/cluster/backup-of-ca-locks-out.py --python` shows that, as an expected failure.
