# archive-never-flows-back

State: fixed. Rank 2.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** After the roles changed, a proof stayed on the standby alone, with no alarm, and went with its disk.
- **Cause:** Only the active copy offered files.
- **Fix:** The active copy takes each proof that only the other archive has, with its pages, unless it has pruned that one itself. A proof
  that is only in a standby's `state` still waits until that copy is active.
- **Cost:** The archive notes 32 bytes for each pruned proof.
- **Test:** `both_archives_get_every_proof_and_the_active_copys_keeps_a_shared_name` in `crates/area/src/runner/tests/pair/archives.rs`,
  which was not run without the fix. The script fails on `7cef2689`.
