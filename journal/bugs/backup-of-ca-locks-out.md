# backup-of-ca-locks-out

State: open. Rank 2.

- **Found by:** a model tester. It came with the fix of [rotation-or-sale-misses-certificate](rotation-or-sale-misses-certificate.md).
- **How it showed:** The authority's folder was restored from before an area's last rotation. At the next one, `sign` and `accept` succeeded, and the area was then denied.
- **Cause:** That folder lacks the rotation's note, so its certificates [look like earlier ones from a fast clock](../renewal.md#certificates-that-are-dated-ahead). `sign` and `accept` work without the registry, so neither can tell.
- **Fix:** None was tried. The denial must stay, since the bug that it ended was worse. A client could keep its old key until the registry has taken the new one.
- **Test:** `tests/bugs/cluster/backup-of-ca-locks-out.py`, an expected failure.
