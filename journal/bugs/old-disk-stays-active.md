# old-disk-stays-active

State: fixed. Rank 1.

- **Found by:** reading the code.
- **How it showed:** It never showed. It was what the fixes of [old-disk-overwrites-newer](old-disk-overwrites-newer.md) and [clone-shares-incarnation](clone-shares-incarnation.md) left, while the other copy didn't answer.
- **Cause:** Only the other copy knew of newer inputs, so the older ran once that had been away for 11 s. And an image of a whole disk passed for a restart: it resumed, and used its token.
- **Fix:** [The registry keeps each input's date](../standby-inputs.md), and a copy that has missed one does no work. A journal from another boot counts as a copy.
- **Cost:** One log entry for each new forecast or list. After a reboot, one of two copies has no outputs until it reaches the registry.
- **Test:** `a_claimant_that_lacks_a_noted_list_holds_until_that_or_a_higher_one_comes` in `crates/area/src/runner/tests/pair/numbered.rs`, `an_image_of_a_whole_disk_neither_resumes_nor_uses_its_token` in `crates/area/src/runner/tests/returns.rs`, and `crates/simulation/src/plant/returns.rs`.
