# empty-replica-relays-trial

State: open. Rank 3.

- **Found by:** a model tester, on `55ec382`. `0e0760a` holds.
- **How it showed:** A spare runs a trial that shares a number with the live cluster, and an empty replica's config lists both. The live replica of that number exits, again and again.
- **Cause:** An empty replica has no cluster's name. It merges both clusters' boots, and both accept its word.
- **Fix:** None was tried. It could keep a set of boots for each name.
- **Cost:** None.
- **Test:** `tests/bugs/history/empty-replica-relays-trial.py`. It is an expected failure.
