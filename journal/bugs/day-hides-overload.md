# day-hides-overload

State: fixed. Rank 2.

- **Found by:** a model tester, on 0.6.0.
- **How it showed:** The day's page showed 108 of 45 MVA as a plain limit, with no alarm. It called the penalty a saving, and one penalty flattened the picture.
- **Cause:** The page never had the schedule's alarms, and took every row of the report for a limit that is kept.
- **Fix:** It shows the alarms and counts the overloaded periods. Overloads come first in the table, marked, with the penalty named. The picture draws them at full height, and leaves penalties out of its scale.
- **Cost:** None.
- **Test:** `test_an_overload_is_an_alarm_and_its_penalty_is_no_price` in `crates/console/browser/test_day.py`.
