# scheduler-restart-drops-outage

State: fixed. Rank 2.

- **Found by:** a model tester, on the first form of [the delivery log](../deliveries.md).
- **How it showed:** An outage and an unchanged file came while both schedulers were stopped. The line was used, with the alarm "may be an old copy". 0.4.0 does the same.
- **Cause:** One redated file made all within 10 s of it a copy.
- **Fix:** Not if the folder's [mark](../folder-evidence.md) is sound. If a required file is untouched too, even a list that has been there before is a delivery.
- **Cost:** A former list is still doubted if every required file came anew with it during the stop.
- **Test:** `tests/bugs/deliveries/scheduler-restart-drops-outage.py`, and the last two in `crates/scheduler/src/deliveries/desk/tests.rs`.
