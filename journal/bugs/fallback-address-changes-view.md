# fallback-address-changes-view

State: fixed. Rank 2.

- **Found by:** a model tester, in a browser, on `0e0760a`.
- **How it showed:** After choosing a period of an area on fallback, a reload showed a superseded schedule's setpoint, and no word of the fallback.
- **Cause:** The slider put the drawn version's cycle in the address, and the console preferred a version's cycle to the one asked for.
- **Fix:** The address keeps the cycle whose schedule is shown, and that one counts. An update that the slider overtakes is read again.
- **Cost:** None.
- **Test:** `test_a_paused_area_shows_the_fallback_in_force` in `crates/console/browser/test_console.py`, seen to fail without the fix.
