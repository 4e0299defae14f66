# late-reading-overfills-account

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A late reading showed a charging battery of 0.6 MWh nearly full. It was booked at 0.7 MWh, and passes took 0.677 MWh
  from it.
- **Cause:** Only the sum of all stretches was clamped, so the excess came back after a discharge.
- **Fix:** A battery is kept between empty and full after each stretch.
- **Cost:** None known.
- **Test:** `a_battery_is_booked_no_fuller_than_it_can_be` in `crates/area/src/runner/tests/accounts.rs` failed without the fix.
