# put-takes-older-reading

State: fixed. Rank 2.

- **Found by:** a model tester, as a lead from the fix of `old-reading-replaces-new`.
- **How it showed:** A late retry of an older meter reading got 200 and came into force, and the registry then refused it. By the code, an area that was cut off lost the newer reading, and declared the older.
- **Cause:** Only the registry compared their dates.
- **Fix:** The area refuses such a file, unless the reading in force is still over a minute ahead. `0e0760a` took a correction with an earlier date, but its manual says that the latest row counts, and nothing tells such a correction from a retry.
- **Cost:** A correction needs the same time or a later one.
- **Test:** `a_late_retry_of_a_meter_reading_is_refused_and_a_correction_is_taken` in `crates/area/src/runner/tests/in_force.rs`, seen to fail with the fix taken out.
