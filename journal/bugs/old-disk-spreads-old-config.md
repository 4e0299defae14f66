# old-disk-spreads-old-config

State: fixed. Rank 2.

- **Found by:** a model tester, on `3027a093`.
- **How it showed:** A standby returned with a config that lacked a tie. A move to it left the area with no outputs, and spread that config.
- **Cause:** Nothing compared the configs.
- **Fix:** [The manifest](../manifest.md) has each setting's digest. A difference ends `has_standby`, blocks a handover and the naming of a new standby, and names the key. It never has the standby replaced, since nothing tells which config is right. An old copy stays while it has a tie that the named ones lack.
- **Cost:** A person must mend the config. After a takeover, the successor runs on its own config, with an alarm once the other returns.
- **Test:** `tests/bugs/copies/old-disk-spreads-old-config.py`, and `whatever_a_copy_lacks_is_told_and_never_lost` in `crates/simulation`.
