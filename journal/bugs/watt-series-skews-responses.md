# watt-series-skews-responses

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A load whose series was in W missed the exchange by 0.155 MVA.
- **Cause:** Its stub was sized by `p_mw` alone.
- **Fix:** A load with a profile gets a stub for at least 1 MVA. Sizing it by the day's peak would have tied the wiring to the forecast.
- **Cost:** None.
- **Test:** `a_loads_stub_loses_nothing_to_speak_of_whatever_the_unit_of_its_profile` in `crates/grid/tests/inputs/whole_ranges.rs`. It was
  written with the fix, and only the script was seen to fail without it.
