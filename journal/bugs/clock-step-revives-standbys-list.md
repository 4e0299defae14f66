# clock-step-revives-standbys-list

State: fixed. Rank 1.

- **Found by:** a model tester.
- **How it showed:** A standby dated a list while the replicas were 30 s fast, and missed an outage that came after they were set right. As the successor it used the battery that was out.
- **Cause:** A date in the log was doubted only while it lay in the future.
- **Fix:** At a start, and when the time goes back, each date is held against the file's own stamp. If that is earlier, the span covers both. This machine's clock may have been fast too, so such a date no longer outranks a witnessed delivery that this copy had never heard of.
- **Cost:** The successor holds until the list comes again.
- **Test:** `tests/bugs/deliveries/clock-step-revives-standbys-list.py`.
