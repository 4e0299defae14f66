# retried-readings-stay-unpaid

State: fixed. Rank 1.

- **Found by:** a model tester, on `3027a093`.
- **How it showed:** A cut-off area answered 200 to a meter document, and lost `state`. The retry got 200 too, and the period paid nothing in place of 4.00.
- **Cause:** The answer was in `kept` and the rows only in `state/meter`. A retired document's retry wasn't read.
- **Fix:** No meter document is retired until `kept/meter` has its rows too, and a start merges both copies. A retry is read again, and answered once its rows are synced. Moving the log would have cost nothing, but a folder that is restored from a backup would then lose rows that `state` keeps today.
- **Cost:** One more file is synced for each meter document, after its answer. The log takes twice the room.
- **Test:** `retired_readings_outlast_the_state_and_a_retry_brings_back_even_what_kept_has_lost`, and `tests/bugs/deliveries/retried-readings-stay-unpaid.py`.
