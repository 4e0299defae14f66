# unwritable-landmark-stays-healthy

State: fixed. Rank 3.

- **Found by:** a model tester, on `59979ae`.
- **How it showed:** A replica whose `identity` folder couldn't be written had no `landmark`, and passed `/health`. The shipped unit made it so wherever that folder was on a disk of its own, as the manual advises.
- **Cause:** The failure was only logged, once. The unit allowed writes in one folder.
- **Fix:** `/health` fails with the cause, while the replica serves on. The unit may write in `/var/lib/flexgate/identity` too.
- **Cost:** A replica whose keys are mounted read-only now fails `/health`.
- **Test:** `a_replica_is_healthy_only_once_formed_and_keeps_its_folder_to_itself` in `crates/registry/tests/process.rs`. The unit was not run under systemd.
