# clone-shares-incarnation

State: fixed. Rank 1.

- **Found by:** a model tester, who checked the standby's promises under faults.
- **How it showed:** A copy of the active machine's folders started out of touch, and held under the same incarnation. After a restart it computed outputs under it.
- **Cause:** Only a waiting copy removed `incarnation`, and the first start made the journal an original.
- **Fix:** With a peer, a start on a copied or damaged journal names no incarnation until the registry gives it one, and forgets what it had heard.
- **Cost:** Until then the plant keeps to its last outputs, as if the machine were dead.
- **Test:** `a_clone_that_starts_out_of_touch_never_names_the_active_incarnation`, in `crates/area/src/station/tests/pair.rs`.
