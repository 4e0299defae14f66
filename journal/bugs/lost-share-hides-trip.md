# lost-share-hides-trip

State: fixed. Rank 1.

- **Found by:** a model developer, on a build of 0.7.0, by [hanging each disk in turn](../hung-disks.md).
- **How it showed:** An area's `state` was on a file server that stopped answering, so reads hung too. A breaker tripped, and the summary from before that stayed current. With a pool machine's whole folder there, `GET /events` also kept rows that overload a line.
- **Cause:** Three looks at a name, each on an urgent path. The gateway resolved the area's `state` before every call. The area asked whether its proof existed before every review of its input. And every call between processes looked at the key's file, on the thread that runs the area.
- **Fix:** The gateway uses the last address if a look takes 100 ms. The area looks for its proof only when an incarnation begins. Keys on a file server are looked at from another thread, for at most 200 ms. A reader's read of the output files is given up once rows must be withdrawn.
- **Cost:** With keys on a file server, each call starts a thread. Nothing changes on a local disk.
- **Test:** `tests/bugs/outputs/hung-disk.py area-state --share`, and `tests/bugs/outputs/hung-disk.py pool-alone --share`.
