# check-takes-an-hour

State: open. Rank 3.

- **Found by:** a model tester, on 0.6.0.
- **How it showed:** `check` used over 70 CPU-minutes on 0.5.0's summary of a large street mesh. The manual says that it takes minutes.
- **Cause:** Not found.
- **Tried:** None yet.
- **Test:** None. It was seen once, and only its time shows it.
