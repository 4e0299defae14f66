# long-meter-file-delays-outage

State: fixed. Rank 2.

- **Found by:** a model tester, on `3027a093`.
- **How it showed:** Behind two meter files of 48 MiB, an outage took 8.7 and 12.0 s.
- **Cause:** All rows were parsed and logged under the review's lock.
- **Fix:** A copy of the judge takes readings of over 1 MiB, and the judge adopts its verdict (`intake/aside.rs`). The log takes a long file in pieces. Requests of readings have a turn of their own.
- **Cost:** None.
- **Test:** `a_list_counts_before_the_large_readings_that_came_ahead_of_it`, and `tests/bugs/deliveries/long-meter-file-delays-outage.py`.
