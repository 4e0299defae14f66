# status-revives-dead-scheduler

State: fixed. Rank 2.

- **Found by:** a model tester, on `11e6b3f`. 0.2.0 has it too.
- **How it showed:** With both schedulers dead, `flexgate status` with a scheduler's config listed that one as alive and active. For 1.5 s everyone else's `status` did too, so a monitor on that machine hid the alert from all.
- **Cause:** Any `Ping` with a scheduler's certificate counted as its heartbeat.
- **Fix:** `PingRequest` has `is_heartbeat`, which only the scheduler's heartbeat sets. `--help` also said that a replica's config would do, which has no `[registry]` table.
- **Cost:** A new field in the API. Replicas and schedulers are upgraded together already.
- **Test:** `asking_with_a_dead_schedulers_certificate_does_not_revive_it`, in `crates/registry/tests/api/cycle.rs`, failed before the fix.
