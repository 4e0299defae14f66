# restore-locks-out-standby

State: open. Rank 2.

- **Found by:** the model that fixed restore-steps-lock-out-renewed.
- **How it showed:** An area got a standby after the last backup, both copies renewed, and the replicas were rotated. After a restore, the second copy to call was denied.
- **Cause:** Both must [renew again](restore-steps-lock-out-renewed.md). The restored log knows of no standby, so it allows one line, and a copy that is denied can't show itself as one.
- **Fix:** None. As for [old-disk-standby-expires](old-disk-standby-expires.md), the active copy would have to vouch for the other.
- **Cost:** That copy needs a new certificate.
- **Test:** `tests/bugs/cluster/restore-locks-out-standby.py`, an expected failure.
