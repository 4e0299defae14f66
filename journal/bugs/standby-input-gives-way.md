# standby-input-gives-way

State: open. Rank 1.

- **Found by:** reading the code.
- **How it showed:** It has not shown. It is what the fix of [standby-loses-newer-input](standby-loses-newer-input.md) leaves: a delivery that only the standby has can still give way.
- **Cause:** Removals have no date, so a file that the active copy lacks goes to `state/replaced` when the standby restarts. And one with the same bytes as a shipment takes that shipment's older date, so the next may replace it.
- **Fix:** None was tried.
- **Cost:** After a takeover the area goes by the older input, until it is delivered again.
- **Test:** None.
