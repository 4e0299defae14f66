# restore-forgets-master

State: fixed. Rank 2.

- **Found by:** a model, by reading. 0.5.0 has it too.
- **How it showed:** The registry was restored from before the area's first master, and `state` was moved away, as the manual says. While no master came back, the area booked its outputs as followed, though the plant idled.
- **Cause:** Only `state` and the registry's note said that [the plant follows a control room](takeover-forgets-lost-master.md).
- **Fix:** Each copy also keeps its carriers in `keys/past-1.json`, and a start counts them as witnessed. A going back to the files is noted there but not recalled, since its old incarnation could outrank a master of the restored history.
- **Cost:** One more key in that file, which 0.5.0 ignores. A machine that is set up anew after such a restore has nothing to go by, and counts as a new area's.
- **Test:** `an_area_knows_of_its_master_after_a_restore_to_before_the_first` in `crates/area`, seen to fail without the fix.
