# rollback-in-place-stays-active

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A cut-off copy was put back by `cp -a` with no reboot, and carried on with its old list, at 124%.
- **Cause:** A copy was told by its time of birth, which a file keeps when it is overwritten.
- **Fix:** Each write of a pair's journal ends with its time. A file that is dated later, or has had its date set, waits for the registry.
- **Cost:** So does one after `chown`, or a hard link, while its area was down. A rollback of the whole file system still needs the reboot.
- **Test:** `tests/bugs/deliveries/rollback-in-place-stays-active.py`.
