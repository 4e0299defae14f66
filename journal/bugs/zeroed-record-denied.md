# zeroed-record-denied

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** An acknowledged summary read as `not found` while its only sound copy was on a paused replica.
- **Cause:** A replica whose record was zeros vouched that it had never had it.
- **Fix:** As `zeroed-record-never-mended`. A replica that has lost part of a pack also denies nothing until it has walked the history. The scenarios' helper that removed a payload by zeroing it now calls `Packs::remove`, since zeros mean damage.
- **Cost:** As there.
- **Test:** `a_record_whose_head_is_zeros_is_not_denied` in `crates/simulation/tests/scenarios/damage.rs`, seen to fail without the fix.
