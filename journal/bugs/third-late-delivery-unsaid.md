# third-late-delivery-unsaid

State: fixed. Rank 2.

- **Found by:** a model tester, on `c118aa5a`.
- **How it showed:** After two deliveries behind a gate, a third one's outages were left out with no alarm. The schedule gave 464 MW to generators that were out.
- **Cause:** The alarm was raised only where time, and not the count of deliveries, let the schedule stand.
- **Fix:** Every schedule that stands on an older version has the alarm.
- **Cost:** A busy feed now shows as an alarm.
- **Test:** The transcript `promise_8_inputs.txt`, which had pinned the silence.
