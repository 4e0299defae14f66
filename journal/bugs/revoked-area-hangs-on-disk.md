# revoked-area-hangs-on-disk

State: fixed. Rank 2.

- **Found by:** a model developer, by reading a build of 0.7.0.
- **How it showed:** An area was revoked while writes to its outputs hung. Its own stream and its pool's kept their rows.
- **Cause:** It withdrew the files on the thread that also serves its API, and told its readers only afterwards. With its keys on a lost file server, it hung sooner, in looking for a spare key.
- **Fix:** The withdrawal runs on another thread. If it takes over 2.25 s, the API, the stream and the gateways are told to hold from memory. The process ends once the disk has taken the withdrawal. No spare key is sought on a server that doesn't answer.
- **Test:** `tests/bugs/outputs/hung-disk.py pool-alone --revoke`, with and without `--share`.
