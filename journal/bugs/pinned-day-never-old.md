# pinned-day-never-old

State: fixed. Rank 2.

- **Found by:** a model tester, on 0.6.0.
- **How it showed:** A past schedule's day showed no warning while a majority of the replicas was paused.
- **Cause:** It was served from the console's cache, after a ping whose silence was ignored.
- **Fix:** Every look reads that cycle from the registry, as the page that follows the schedule does. That also notices a restored registry's other schedule of the same number.
- **Cost:** The slider needs the registry.
- **Test:** `test_a_pinned_day_is_called_old_while_the_registry_is_silent` in `crates/console/browser/test_day.py`.
