# spur-capacitor-taken-at-half

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A switched bank on a spur of the high side counted at its middle step, and the exchange passed its limit by 3.9 Mvar.
- **Cause:** The spur passed for passive.
- **Fix:** It is refused as on the high side. Counting its bus as occupied was tried first, but silently made the substation an inner
  regulator.
- **Cost:** Such files are refused, unless they are in force already.
- **Test:** `a_switched_shunt_in_a_substation_is_not_left_out` in `crates/grid/tests/inputs/whole_ranges.rs`. It was written with the fix,
  and only the script was seen to fail without it.
