# stated-connection-limits-block-summary

State: fixed. Rank 2.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** An operator applied with limits that its devices could pass. The registry refused every summary.
- **Cause:** The area never cut its set to its enrolment.
- **Fix:** Once the registry refuses a summary for its limits, the area cuts its sets to the enrolled ones, and follows any change in them. Having `apply` refuse was dropped: it can't know what later forecasts will reach, so it would refuse applications that work.
- **Cost:** One refused summary after each start of such an area.
- **Test:** Its script, which failed without the fix.
