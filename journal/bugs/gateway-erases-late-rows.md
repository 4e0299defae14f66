# gateway-erases-late-rows

State: fixed. Rank 2.

- **Found by:** a model tester, on `215113ca`.
- **How it showed:** A correction whose last reading was 12 s old was refused. The gateway's next sample then overwrote the file and cleared the refusal.
- **Cause:** Any file that ended before the reading in force was taken for its sender's late retry.
- **Fix:** A file that ends within the last 30 minutes may follow a gateway's. The registry keeps the later sample as the fallback.
- **Cost:** The area says that its fallback was refused until the next sample. A file that is refused for another cause is still overwritten by that sample, and only the log or a `PUT`'s answer keeps the cause.
- **Test:** `tests/bugs/payments/gateway-erases-late-rows.py`, which failed without the fix.
