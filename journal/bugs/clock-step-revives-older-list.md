# clock-step-revives-older-list

State: fixed. Rank 1.

- **Found by:** a model tester.
- **How it showed:** A cut-off scheduler got a list while its clock, or the replicas', was 40 s fast. After the heal, that replaced a later outage that had got 200, with no alarm.
- **Cause:** A file that was seen to come kept its first date, whatever became of the clock that gave it.
- **Fix:** Before it goes to the registry, it is dated again from a fresh reading of the time and its age by the monotonic clock, or after a restart by the machine's. If the two dates differ, it spans both. One that an earlier process never dated has no sure time after a boot or a step of the clock.
- **Cost:** A file that has waited goes one reading later, about 0.1 s. One that spans another's date needs a new delivery.
- **Test:** `tests/bugs/deliveries/clock-step-revives-older-list.py`, with and without `--replicas`.
- **A slip:** At first the next delivery inherited that span, so an alarm outlasted it. The seeded histories showed that in 3 of 1,000, and seed 201 now always runs.
