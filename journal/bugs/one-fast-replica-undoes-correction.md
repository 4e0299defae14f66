# one-fast-replica-undoes-correction

State: fixed. Rank 1.

- **Found by:** a model tester, who checked a record of requests against the promises.
- **How it showed:** The active copy's clock and its nearest replica's were 4 s fast. It got 1.1 MW, and 2 s later the standby took 1.9 MW with 200. The statement kept 1.1, with no alarm, in 2 of 2 runs.
- **Cause:** By reading: `Answers::bounds` spanned all replicas that agreed within 5 s, and `tell_meter_log` clamped the machine's own clock into that span. So two copies' dates could differ by its width, yet the registry compared them as exact.
- **Fix:** Rows are [ordered by their documents' revisions](../meter-readings.md#which-row-stands), and by no clock. The replicas' median would mend this case, but two copies that hear different replicas would still differ, and one copy's time would step back when a replica drops out.
  [Three changes to this dating](step-back-undoes-meter-correction.md) each broke a case that held before.
- **Cost:** A feed must number its files.
- **Test:** `tests/bugs/payments/one-fast-replica-undoes-correction.py`.
