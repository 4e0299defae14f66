# scheduler-restart-drops-outage

State: open. Rank 2.

- **Found by:** a model tester, on the first form of [the delivery log](../deliveries.md).
- **How it showed:** An outage and an unchanged file came while both schedulers were stopped. The line was used, with the alarm "may be an old copy". 0.4.0 does the same.
- **Cause:** One redated file makes all within 10 s of it a copy, as `an_unknown_file_is_a_delivery_only_if_the_stopped_folder_kept_its_other_dates` demands.
- **Test:** `tests/bugs/deliveries/scheduler-restart-drops-outage.py`, an expected failure.
