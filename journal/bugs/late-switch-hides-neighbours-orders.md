# late-switch-hides-neighbours-orders

State: open. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A switch was reported eight minutes late. The new feeder trusted a reading from within those, though the old feeder had
  gone on draining the battery.
- **Cause:** A reading counted from the switch's date, but the neighbour's orders end only when it hears of the switch.
- **Fix:** The journal keeps when the area first heard of each tie's revision. If that is over 5 s after the switch, only later readings
  count.
- **Left:** An old feeder that is dead or cut off never hears of the switch, so its rows stand until their period ends. If the new feeder has no
  rows of its own for that period, and the battery goes on obeying the old ones, the next pass overdraws it. The registry would have to say which
  revision of a tie each neighbour has heard of. Doubting the store after every switch instead would withdraw safe outputs in plain use.
- **Cost:** A new journal entry. A store behind such a tie idles until its next reading, also after an area was down over the switch.
- **Test:** `a_reading_from_before_the_news_of_a_switch_does_not_count` in `crates/area/src/station/tests/accounts.rs` failed without the
  fix.
  The script's `--unheard` shows what is left, and is an expected failure.
