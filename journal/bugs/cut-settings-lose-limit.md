# cut-settings-lose-limit

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** `area.toml` was cut before `exchange_mw`, after a changed price. The area passed at 1.94 MW, with a limit of 1.5.
- **Cause:** Only a strict beginning of the last file counted as cut.
- **Fix:** Settings that are written in place may lose no key.
- **Cost:** To take a key out, rename the file in.
- **Test:** `tests/bugs/deliveries/cut-settings-lose-limit.py`.
