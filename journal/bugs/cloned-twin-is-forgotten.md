# cloned-twin-is-forgotten

State: fixed. Rank 1.

- **Found by:** a model developer, by reading, while fixing [replaced-twin-counts-again](replaced-twin-counts-again.md).
- **How it showed:** In the simulation, replica 3 is cut off and runs on, and a copy of its disk starts elsewhere. Both others' disks are stuck, and they lose power before they have saved word of the copy. The old process then counts again,
  so the copy could help to elect a leader that lacks a write. The model check then lost an entry, though only with both disks stuck.
- **Cause:** The others give their disks 0.3 s to save a start. Only an empty or a restored replica waits longer, and a copy looks like an ordinary restart.
- **Fix:** Every start waits until a majority, itself included, has saved word of it. A restart can forget the copy only if it hears from all the others and none recalls it, so that is enough,
  and a stuck minority stops no start. The first guess, that all who answer must have saved it, was why this was given up. A save that fails is now tried again.
- **Cost:** A restart waits while half of the disks or more are full or stuck. With one disk of three stuck, the word rests on one other disk. To lose that one too is a fault on all three.
- **Test:** `a_copy_of_a_running_replica_joins_only_once_the_others_have_saved_word_of_it` in `crates/simulation/tests/scenarios/members.rs`, and
  `a_twin_on_a_copied_disk_loses_nothing_though_the_others_disks_are_stuck` in `crates/registry/src/rule/model.rs`, seen to fail without the fix. `one_stuck_disk_of_three_keeps_neither_other_from_starting` guards the other side.
