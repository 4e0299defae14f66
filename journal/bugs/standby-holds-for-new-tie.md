# standby-holds-for-new-tie

State: open. Rank 3.

- **Found by:** a model tester.
- **How it showed:** A standby took over between the configs' change and `add-tie`, and held. 0.4.0 holds too.
- **Cause:** By reading, the active copy's record replaces the standby's note that the tie is new.
- **Fix:** None was tried.
- **Cost:** None.
- **Test:** `tests/bugs/outputs/standby-holds-for-new-tie.py`, an expected failure.
