# removed-replica-forks-grown

State: open. Rank 1.

- **Found by:** a model tester, on this round's fixes.
- **How it showed:** Replica 3 of three was removed, and the cluster grew to five. It booted again, and replicas 1 and 2 lost their disks. Those three served as the old cluster, denied an acknowledged version and published a second schedule. After a power cut the others took that log, so the loss was for good.
- **Cause:** The fix of `grown-cluster-forks` covers only present voters. The removed replica still names the first three, so all seem to have answered.
- **Fix:** Not yet tried. Waiting for every replica in the config would mend the case of old disks.
- **Cost:** None.
- **Test:** `tests/bugs/history/removed-replica-forks-grown.py --rollback`. It is an expected failure.
