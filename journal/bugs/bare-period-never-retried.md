# bare-period-never-retried

State: fixed. Rank 2.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A period lost its outputs for want of charge, and got none once that charge could carry the rest.
- **Cause:** It was tried again only while a store was in doubt.
- **Fix:** It is tried again whenever it has stores.
- **Cost:** A search every 10 s while a running period has an alarm and no outputs.
- **Test:** `outputs_come_back_once_the_charge_carries_the_rest_of_the_period` in `crates/area/src/runner/tests/judged.rs` failed without
  the fix.
