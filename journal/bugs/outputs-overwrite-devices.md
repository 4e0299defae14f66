# outputs-overwrite-devices

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** With `outputs` the same as `folder`, the output `devices.csv` replaced the input.
- **Cause:** Nothing compared the folders.
- **Fix:** An area doesn't start with `outputs` in its folder, or in any that has an `area.toml`. That is checked before an exit can withdraw outputs, which would do the same harm.
- **Cost:** Such a config must be changed.
- **Test:** `crates/area/src/runner/tests/proofs.rs`, `folders_that_must_differ_are_checked_at_the_start`. It failed with the fix taken out.
