# restore-steps-lock-out-renewed

State: fixed. Rank 1.

- **Found by:** a model tester, on `c7389557`.
- **How it showed:** After a restore by the manual, an area and the scheduler were denied as revoked, and the area exited.
- **Cause:** The restore lost their renewals. The manual repeats the replicas' revocations before any client starts, and an unrecorded renewal by a revoked signer looks like a thief's.
- **Fix:** A client keeps the key from before its last renewal. When it is denied, [it shows that one and renews again](../renewal.md#a-lost-renewal).
- **Cost:** One more file, `keys/previous.pem`, and one more call before a revoked client gives up. It works until that key ends, half a life after the renewal. 0.4.0 kept only an area's first key. The Python client doesn't renew, so a command must be run once with its keys. [A new standby is still locked out](restore-locks-out-standby.md).
- **Test:** `tests/bugs/cluster/restore-steps-lock-out-renewed.py`, which fails on `c7389557`.
- **Since replaced:** [An endorsement](../renewal.md#a-lost-renewal) has taken the place of `previous.pem`. The same script holds.
