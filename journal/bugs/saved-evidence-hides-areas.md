# saved-evidence-hides-areas

State: fixed. Rank 2.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** An area was cut from a saved audit. The file passed under the schedule's true ID, with "0 on fallback".
- **Cause:** A withheld grid or findings was given as its leaf, so an inner node could stand in its place.
- **Fix:** They are given as digests, from which the leaf is worked out. IDs stay the same. A file in the old form is refused where its hash could be an inner node, if it claims to hold the whole gate.
- **Cost:** Operators need this release to read a whole schedule. An operator's file in the old form must still open, so it passes, and says that it may lack areas. No ID covers a file's record of the gate: only an audit of the cluster vouches for that.
- **Test:** Its script, which failed without the fix, and `only_a_bare_hash_can_stand_for_further_areas` in `crates/summary/tests/schedule.rs`.
