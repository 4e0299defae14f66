# new-admin-locks-out-old-clients

State: fixed. Rank 1.

- **Found by:** a model tester, on `215113ca`.
- **How it showed:** The new program rotated the certificates of replicas that still ran 0.4.0. Each client that then renewed was shut out, and the gate got no schedule.
- **Cause:** 0.4.0 signed with the new `renewer.pem`, whose [own purpose](going-back-lets-replica-sign-admin.md) it refuses in a handshake.
- **Fix:** That certificate has the PEM label `X509 CERTIFICATE`, in the answer and on disk. OpenSSL reads it, and 0.4.0 doesn't, so it renews no one, after going back too. A signer of the old kind was rejected: 0.3.0 would let it make an administrator.
- **Cost:** Renewals wait for the replicas' upgrade, with half a certificate's life in hand. If 0.4.0 runs the `accept`, they wait for the next rotation.
- **Test:** `tests/bugs/cluster/new-admin-locks-out-old-clients.py`, which fails on `215113ca`. The tester's waited for 0.4.0 to renew. This one takes a refusal too, and then demands the renewals after the upgrade.
- **Since 0.6.0:** Programs of 0.4.0 are not served, so the fix and its tests are gone.
