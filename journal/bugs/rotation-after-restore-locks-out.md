# rotation-after-restore-locks-out

State: an upgrade step. Rank 2.

- **Found by:** a model tester, on `bf7c8391`.
- **How it showed:** An area and a scheduler renewed under 0.4.0, after a backup. After the upgrade and a restore both were served, until the replicas were rotated.
- **Cause:** Such a renewal has neither a record nor an endorsement, just like the forgery of [retired-replica-signs-renewals](retired-replica-signs-renewals.md). That fix stays, since its bug was worse. 0.4.0 shuts them out too.
- **Fix:** An area's case is fixed. As it starts on such a renewal, it asks for the next, endorsed by its first key. A replica grants that early only if the log lacks the old one, so a plain upgrade renews nothing.
  It must run this release before the rotation. None is possible for a scheduler or a console, whose first key 0.4.0 threw away: they have an alarm on the timeline.
- **Cost:** Those need a new certificate. Such an area makes one more call at each start.
- **Test:** `tests/bugs/cluster/rotation-after-restore-locks-out.py`, an expected failure. With `--area` it holds, and fails on `c118aa5a`.
- **Why the scheduler's case has no fix:** In one run it renews under 0.4.0, and the restore loses the record. In another, a thief with a replica's key signs the same certificate for a key of its own.
  The log, the certificate and every call are the same in both, since the first key is gone. The rotation's revocation must shut the thief out, and so shuts out both.
  To record a tolerated renewal only after a real restore was weighed: it narrows the thief's chance to 30 days, but still lets a revoked key's work last.
- **Since 0.6.0:** Only a renewal by 0.4.0 can come to this, so the changelog's steps for that release say what to do. The script runs only with `--area`.
