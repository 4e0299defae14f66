# live-restore-overrules-delivery

State: fixed. Rank 3.

- **Found by:** a model tester's checker, once in 165 deliveries. No release has it.
- **How it showed:** One scheduler got a new `outages.csv`. Before the registry had it, the other's folder was restored with its old dates. The new list never came into force, with no alarm.
- **Cause:** The restored file had the bytes that were in force, and such a file counted as delivered again whatever its date.
- **Fix:** It counts only if it is dated after the one in force.
- **Cost:** To overrule a delivery that is on its way, the file needs a new date.
- **Test:** `an_old_copy_of_the_file_in_force_overrules_no_delivery_on_its_way`, in `crates/scheduler/src/deliveries/receipt/tests.rs`.
- **Since 0.6.0:** Inputs are [numbered documents](../documents.md), so that fix and its Rust tests are gone. `crates/documents/tests` and `crates/scheduler/tests/process/deliveries.rs` test what replaced them.
