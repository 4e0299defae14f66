# misnamed-devices-certified

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** With `Devices.csv` for `devices.csv`, an area certified a network with no loads, and passed.
- **Cause:** Only `validate` looked for a misnamed file.
- **Fix:** The inbox refuses a missing file while another is named like it, for every list. `devices.csv` uses `validate`'s rule, and once in force it can only be replaced.
- **Cost:** To do without devices, deliver the header alone.
- **Test:** `crates/area/src/runner/tests/in_force.rs`, `a_list_that_is_misnamed_or_gone_leaves_nothing_to_certify`. It failed with the fix taken out.
