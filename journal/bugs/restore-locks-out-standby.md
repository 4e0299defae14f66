# restore-locks-out-standby

State: fixed. Rank 2.

- **Found by:** the model that fixed restore-steps-lock-out-renewed.
- **How it showed:** An area got a standby after the last backup, both copies renewed, and the replicas were rotated. After a restore, the second copy to call was denied.
- **Cause:** Both must [renew again](restore-steps-lock-out-renewed.md). The restored log knows of no standby, so it allows one line, and a copy that is denied can't show itself as one.
- **Fix:** Neither renews again: [an endorsed renewal](../renewal.md#a-lost-renewal) stands as it is.
- **Cost:** None of its own.
- **Test:** `tests/bugs/cluster/restore-locks-out-standby.py`, which failed before.
