# empty-replica-relays-trial

State: fixed. Rank 3.

- **Found by:** a model tester, on `55ec382`. `0e0760a` holds.
- **How it showed:** A spare runs a trial that shares a number with the live cluster, and an empty replica's config lists both. The live replica of that number exits, again and again.
- **Cause:** An empty replica has no cluster's name. It merges both clusters' boots, and both accept its word.
- **Fix:** Boots travel with their cluster's name, and a replica with no name keeps to the first that it hears. It asks any other cluster without boots, so it still waits while it hears two.
  If only the other is left, it drops the boots that it has and draws a new one, as a restart would.
- **Cost:** While it waits, it is silent to one of the two clusters.
- **Test:** `tests/bugs/serving/empty-replica-relays-trial.py`, seen to fail without the fix.
