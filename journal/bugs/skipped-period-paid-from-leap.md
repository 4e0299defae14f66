# skipped-period-paid-from-leap

State: fixed. Rank 2.

- **Found by:** a model tester, as a lead.
- **How it showed:** After a leap and a 15-hour outage of the schedulers, a period that was really skipped, and had no real readings, was still paid 2.51 from the leap.
- **Cause:** A skip with no readings never replaces a metered line, since clocks that were wrongly set back leave [just the same records](late-reading-unpays-other-area.md).
- **Fix:** After `admin confirm-leap`, which can be given at any later time, the lines from before that turn give way.
- **Cost:** Until an administrator says so, the line from the leap stands.
- **Test:** `tests/bugs/payments/late-reading-unpays-other-area.py --leap`.
