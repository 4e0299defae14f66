# cloned-twin-is-forgotten

State: open. Rank 1.

- **Found by:** a model developer, by reading, while fixing [replaced-twin-counts-again](replaced-twin-counts-again.md).
- **How it showed:** In the simulation, replica 3 is cut off and runs on, and a copy of its disk starts elsewhere. Both others' disks are stuck, and they lose power before they have saved word of the copy. The old process then counts again,
  so the copy could help to elect a leader that lacks a write. No loss was shown.
- **Cause:** The others give their disks 0.3 s to save a start. Only an empty or a restored replica waits longer, and a copy looks like an ordinary restart.
- **Fix:** None. If every start waited, one full disk of three would keep the other two from coming back after a power cut.
- **Cost:** None.
- **Test:** `a_copy_of_a_running_replica_joins_only_once_the_others_have_saved_word_of_it` in `crates/simulation/tests/scenarios/members.rs`. It is an expected failure.
