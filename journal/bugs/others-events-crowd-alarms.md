# others-events-crowd-alarms

State: fixed. Rank 3.

- **Found by:** a model tester, on `28777fa1`.
- **How it showed:** An operator's console listed other parties' revocations as its alarms. Ten orders that changed nothing pushed out every real event, with no sign.
- **Cause:** Every revocation and every upkeep event of the exchange was an alarm, and the list was cut at ten.
- **Fix:** An operator gets its own and its areas' revocations. An order that changed nothing is only on the timeline. Those beyond ten are counted.
- **Test:** `test_only_what_concerns_its_reader_is_an_alarm_and_the_unlisted_are_counted` in `crates/console/browser`, which fails on 0.5.0.
