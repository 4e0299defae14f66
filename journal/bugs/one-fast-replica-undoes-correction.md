# one-fast-replica-undoes-correction

State: open. Rank 1.

- **Found by:** a model tester, who checked a record of requests against the promises.
- **How it showed:** The active copy's clock and its nearest replica's were 4 s fast. It got 1.1 MW, and 2 s later the standby took 1.9 MW with 200. The statement kept 1.1, with no alarm, in 2 of 2 runs.
- **Cause:** By reading: `Answers::bounds` spans all replicas that agree within 5 s, and `tell_meter_log` clamps the machine's own clock into that span. So two copies' dates can differ by its width, yet the registry compares them as exact.
- **Fix:** None was tried, for lack of time. The replicas' median would mend this case, but two copies that hear different replicas would still differ, and one copy's time would step back when a replica drops out.
  [Three changes to this dating](step-back-undoes-meter-correction.md) each broke a case that holds today.
- **Cost:** None.
- **Test:** `tests/bugs/payments/one-fast-replica-undoes-correction.py`, an expected failure. It holds by chance if the two deliveries are over 4 s apart.
