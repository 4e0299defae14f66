# converted-plant-has-endless-q

State: fixed. Rank 1.

- **Found by:** a model tester, on `f5d75711`.
- **How it showed:** A battery of 10 MW was told 80 Mvar, which hid a line at 125%.
- **Cause:** A missing limit on Q, or the placeholder 9999, was copied as a limit. Only P had that check.
- **Fix:** On such a side, a unit is counted on for no more than its saved Q, and the converter names it. A circle from its rating was no answer: `MBASE` has a default too, and ignores the field's limit.
- **Cost:** A grid that states no limits on Q may be scheduled with `unserved_q` until it does.
- **Test:** `test_an_unstated_limit_on_q_is_what_the_plant_is_saved_with` and `test_a_battery_with_no_limits_on_q_has_no_endless_q` in `tools/convert/test_sources.py`. Seen to fail without the fix.
