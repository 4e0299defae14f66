# full-machine-counts-as-standby

State: fixed. Rank 2.

- **Found by:** a model tester, on `3027a093`.
- **How it showed:** A standby whose disk was full counted as up to date, and was never replaced.
- **Cause:** The status looked only at the record, which the standby answers before it is saved.
- **Fix:** The standby answers [the manifest](../manifest.md) with its disks' faults, and the status counts every lack. The pool replaces it after `replace_after_s`.
- **Cost:** One call every 5 s for each area.
- **Test:** `tests/bugs/copies/full-machine-counts-as-standby.py`, and `whatever_a_copy_lacks_is_told_and_never_lost` in `crates/simulation`.
