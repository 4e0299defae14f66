# tertiary-shunts-left-out

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A capacitor and a reactor of one size on a tertiary were left out, and the transformer carried 110%.
- **Cause:** Their middle steps cancelled, so their bus counted as bare.
- **Fix:** A bus with a switched shunt is never bare.
- **Cost:** Such files are refused, unless they are in force already.
- **Test:** `a_switched_shunt_in_a_substation_is_not_left_out` in `crates/grid/tests/inputs/whole_ranges.rs`. It was written with the fix,
  and only the script was seen to fail without it.
