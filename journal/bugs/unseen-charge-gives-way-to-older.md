# unseen-charge-gives-way-to-older

State: fixed. Rank 1.

- **Found by:** a model tester, on the first fixes to the area's outputs. `0e0760a` has it too.
- **How it showed:** A reading and a late retry of an older one came while another file was refused. The older one counted.
- **Cause:** Readings were compared only when a day was made from them.
- **Fix:** They are compared as each file is put in force.
- **Cost:** None.
- **Test:** `a_late_retry_does_not_replace_a_newer_reading` in `crates/area/src/runner/tests/unknown.rs`, seen to fail before the fix.
