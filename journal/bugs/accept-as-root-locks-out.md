# accept-as-root-locks-out

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** Root rotated two replicas' certificates by the manual. Neither could read its new key, their old ones were revoked, and no majority was left.
- **Cause:** The new file belonged to whoever wrote it. `revoke --keep` never asked whether the kept certificate was in use.
- **Fix:** Root leaves a key with the user who owns the file, or else its folder. `revoke --keep` fails while a replica still shows another certificate. A certificate that fails to load is tried again. A folder that root makes afresh, as `restore` may, is still root's, and the process then fails as it starts.
- **Cost:** None. `revoke --keep` can't see which certificate an area or a scheduler uses.
- **Test:** `root_leaves_keys_with_the_user_whose_folder_they_are_in` in `crates/protocol/tests/tls.rs`, which needs root to show it. The Rust test failed with the fix taken out. `tests/bugs/serving/accept-as-root-locks-out.py` runs the whole rotation. The test of `--keep`, in `crates/flexgate/tests/replicas/main.rs`, was not seen to fail.
