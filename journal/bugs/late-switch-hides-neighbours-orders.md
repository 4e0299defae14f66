# late-switch-hides-neighbours-orders

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A switch was reported eight minutes late. The new feeder trusted a reading from within those, though the old feeder had
  gone on draining the battery.
- **Cause:** A reading counted from the switch's date, but the neighbour's orders end only when it hears of the switch.
- **Fix:** The journal keeps when the area first heard of each tie's revision. If that is over 5 s after the switch, only later readings
  count.
  An old feeder that is dead or cut off never hears of the switch, so its rows stand until their periods end. The new feeder's view now says when that
  is, until the old one reports the switch or saves a summary. Meanwhile a store's charge grows unsure at full power [whenever the new feeder has no row for it](../unheeded-switches.md).
- **Cost:** Two new journal entries, and a field in the view. A store behind such a tie idles until its next reading, also after an area was down over the switch.
  An area asks for its view every second while its neighbour has yet to hear, for eight cycles at most.
- **Test:** `a_reading_from_before_the_news_of_a_switch_does_not_count` and `a_store_with_no_row_may_obey_a_feeder_that_has_not_heard_of_the_switch` in
  `crates/area/src/runner/tests/accounts.rs`, and the script with `--unheard`. The first and the script were seen to fail without their fixes.
