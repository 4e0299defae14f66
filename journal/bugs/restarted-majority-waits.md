# restarted-majority-waits

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** One replica of three was dead. Another was killed and started on its own disk, and nothing was served.
- **Cause:** A starter could not tell that its disk had not been rolled back.
- **Fix:** [It keeps a note in the machine's memory](../machine-memory.md), and counts as running if its log reaches that.
- **Cost:** A small write to `/dev/shm` with each sync of the log. After a reboot it still waits, as the promises now say.
- **Test:** `beside_a_dead_replica_a_restart_serves_only_if_its_machine_remembers_its_log` in `crates/simulation/tests/scenarios/starts.rs`, and the model check. The tester's script failed on `7cef2689`. The Rust test was written with the fix, and was not seen to fail.
