# rotation-after-restore-locks-out

State: open. Rank 2.

- **Found by:** a model tester, on `bf7c8391`.
- **How it showed:** An area and a scheduler renewed under 0.4.0, after a backup. After the upgrade and a restore both were served, until the replicas were rotated.
- **Cause:** Such a renewal has neither a record nor an endorsement, just like the forgery of [retired-replica-signs-renewals](retired-replica-signs-renewals.md). That fix stays, since its bug was worse. 0.4.0 shuts them out too.
- **Fix:** Only an alarm on the timeline so far. None is possible for a scheduler, whose first key 0.4.0 threw away. An area could renew early with its own, which has not been tried.
- **Cost:** Each needs a new certificate.
- **Test:** `tests/bugs/cluster/rotation-after-restore-locks-out.py`, an expected failure.
- **Why the scheduler's case has no fix:** In one run it renews under 0.4.0, and the restore loses the record. In another, a thief with a replica's key signs the same certificate for a key of its own.
  The log, the certificate and every call are the same in both, since the first key is gone. The rotation's revocation must shut the thief out, and so shuts out both.
  To record a tolerated renewal only after a real restore was weighed: it narrows the thief's chance to 30 days, but still lets a revoked key's work last.
