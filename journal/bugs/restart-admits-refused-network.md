# restart-admits-refused-network

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A renumbered network was refused, and then accepted after a restart with a new tie, a full disk or a lost `state`. A
  line carried 140%.
- **Cause:** Each left no last good files to compare with.
- **Fix:** A start that can't put those in force still judges new files by them. Saved files are read without the ties, and those that have
  missed a save are set aside, not deleted. While a network is refused, they are also kept beside it, as `.last-good`.
- **Cost:** The area writes one more file into its input folder. If it may not, or first sees the network after `state` is lost, it has
  nothing to compare with, as at a first start.
- **Test:** `tests/bugs/networks/restart-admits-refused-network.py`, also with `--wipe` and `--full-disk`, which failed without the fix.
