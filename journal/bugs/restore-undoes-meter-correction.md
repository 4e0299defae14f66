# restore-undoes-meter-correction

State: fixed. Rank 1.

- **Found by:** a model tester, on `3027a093`.
- **How it showed:** A correction came after the registry's last backup. After the restore, its retry got 200, and the statement paid 0.27 where 4.00 was due.
- **Cause:** The restore moves `state` away, and with it the only copy of the rows.
- **Fix:** That of [retried-readings-stay-unpaid](retried-readings-stay-unpaid.md). The area now sends the correction again by itself.
- **Cost:** The same.
- **Test:** `retired_readings_outlast_the_state_and_a_retry_brings_back_even_what_kept_has_lost`, and `tests/bugs/deliveries/restore-undoes-meter-correction.py`.
