# later-reading-drops-gateways-backlog

State: fixed. Rank 2.

- **Found by:** a model tester.
- **How it showed:** An area came back to a `meter.csv` that was dated 20 s ahead. It acknowledged its gateway's backlog, and none of it reached the statement.
- **Cause:** A gateway's rows reached the log only as a file, which must not displace a later one.
- **Fix:** They are then logged and saved with no file.
- **Cost:** None.
- **Test:** `tests/bugs/payments/later-reading-drops-gateways-backlog.py`.
