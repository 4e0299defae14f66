# late-switch-hides-neighbours-orders

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A switch was reported eight minutes late. The new feeder trusted a reading from within those, though the old feeder had
  gone on draining the battery.
- **Cause:** A reading counted from the switch's date, but the neighbour's orders end only when it hears of the switch.
- **Fix:** The journal keeps when the area first heard of each tie's revision. If that is over 5 s after the switch, only later readings
  count. A neighbour that is cut off, and did not report the switch itself, may still go on for longer; nothing tells the new feeder of
  that.
- **Cost:** A new journal entry. A store behind such a tie idles until its next reading, also after an area was down over the switch.
- **Test:** `a_reading_from_before_the_news_of_a_switch_does_not_count` in `crates/area/src/station/tests/accounts.rs` failed without the
  fix.
