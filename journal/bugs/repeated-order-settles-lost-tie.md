# repeated-order-settles-lost-tie

State: fixed. Rank 1.

- **Found by:** a model tester.
- **How it showed:** After a restore, the administrator repeated a `set-feeder --at` or an `add-tie`, as the manual says. The tie had switched since. An area passed a schedule that loaded its line to 125%.
- **Cause:** Any `set-feeder` settled the doubt, whatever its date. A tie that was added after the restore was never in doubt.
- **Fix:** An order that is dated before the loss settles nothing. A tie that is added within a day of the loss waits for both neighbours.
- **Cost:** So does a tie that is really new that day, unless `set-feeder` settles it.
- **Test:** `tests/bugs/saved/repeated-order-settles-lost-tie.py`, also with `--add-tie`. Both failed without the fix. The ledger's `lost_switches.txt` has the rules.
