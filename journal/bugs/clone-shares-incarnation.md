# clone-shares-incarnation

State: fixed. Rank 1.

- **Found by:** a model tester, who checked the standby's promises under faults.
- **How it showed:** A copy of the active machine's folders started out of touch, and held under the same incarnation. After a restart it computed outputs under it.
- **Cause:** Only a waiting copy removed `incarnation`, and the first start made the journal an original.
- **Fix:** A record that was copied or shipped is marked as foreign, in the journal, until the registry makes this copy active. Such a copy resumes nothing, and removes `incarnation` before it changes a file, even after a failed start. [A disk's image](old-disk-stays-active.md) doesn't show as a copy.
- **Cost:** After a restore that reaches no replica, the plant keeps to its last outputs, as if the machine were dead.
- **Test:** `a_clone_that_starts_out_of_touch_never_names_the_active_incarnation` in `crates/area/src/runner/tests/pair.rs`, the first two in `returns.rs` beside it, and the model's rule `CloneDisowns`.
