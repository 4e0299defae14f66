# renamed-network-in-subfolder-unread

State: fixed. Rank 2.

- **Found by:** a model tester, on `3027a093`.
- **How it showed:** `grid/rebuilt@1.m` was never answered, and the settings that named it stayed refused.
- **Cause:** A subfolder was listed only for the name in force.
- **Fix:** Every numbered file is taken from any subfolder that some held `area.toml` names.
- **Cost:** None.
- **Test:** `tests/bugs/deliveries/renamed-network-in-subfolder-unread.py`.
