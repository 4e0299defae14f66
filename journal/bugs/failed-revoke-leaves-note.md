# failed-revoke-leaves-note

State: fixed. Rank 1.

- **Found by:** a model tester, on the fix of [rotation-or-sale-misses-certificate](rotation-or-sale-misses-certificate.md).
- **How it showed:** `revoke --keep` on a fast clock failed, since the registry was down. The next key from that copy of the authority's folder outlived a rotation.
- **Cause:** The note was written before the order, and taken back only if that was refused as invalid.
- **Fix:** The note stays only once the registry has accepted the order.
- **Cost:** If the answer is lost, that folder signs denied certificates until the failed command is repeated.
- **Test:** `tests/bugs/cluster/rotation-or-sale-misses-certificate.py --unanswered`, which fails without the fix.
