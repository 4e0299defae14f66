# lost-share-leaks-threads

State: fixed. Rank 2.

- **Found by:** a model developer, on a build of 0.7.0, by [hanging each disk in turn](../hung-disks.md).
- **How it showed:** With its `outputs` on a file server that stopped answering, a scheduler gained 371 threads in 40 s under eight readers, and an area 122. At 512 they can neither solve nor withdraw.
- **Cause:** A call that its reader has given up keeps its thread, and all blocking work shares the runtime's 512.
- **Fix:** `disk::Lanes` gives each place in the code a few threads. Further calls wait without one, and go when their callers do. All of an area's blocking work passes through them.
- **Test:** `tests/bugs/outputs/hung-disk.py scheduler-outputs --share`, and `tests/bugs/outputs/hung-disk.py area-outputs --share`.
