# standby-holds-for-new-tie

State: fixed. Rank 3.

- **Found by:** a model tester.
- **How it showed:** A standby took over between the configs' change and `add-tie`, and held. 0.4.0 holds too.
- **Cause:** The active copy's record replaced the standby's note that the tie is new.
- **Fix:** The standby keeps its own notes beside those that it is shipped.
- **Cost:** None.
- **Test:** `tests/bugs/outputs/standby-holds-for-new-tie.py`.
