# import-scale-factor

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** A controller with one scale factor for each load was imported at 1.905 MW, not 4.732.
- **Cause:** Any factor that was not one number was taken as 1.
- **Fix:** Lists, arrays and series give each element its own. Anything else is refused, as is a series whose labels are not the elements in
  order.
- **Cost:** None.
- **Test:** `each_element_has_its_own_scale_factor` in `crates/grid/tests/inputs/import.rs`. Seen to fail without the fix.
