# late-machine-blinds-gateway-after-restore

State: fixed. Rank 2.

- **Found by:** a model tester, on `3027a093`.
- **How it showed:** After a restore, a machine booted on its old `state`. The gateway showed its old rows as valid, and then stayed offline, through a restart.
- **Cause:** The highest incarnation only rose, and that copy's was of the former history.
- **Fix:** Each copy says when the registry last had it as the active one. A copy with no such word is passed over while another has one from the last 15 s. A lower incarnation that is confirmed after the highest was seen replaces that.
- **What remains:** Readers of the files and of the stream still go by the number alone.
- **Cost:** A successor that restarts cut off, just as the old copy is cut off too, is followed up to 15 s late.
- **Test:** `tests/bugs/gateway/late-machine-blinds-gateway-after-restore.py`, which fails on 0.6.0, and `an_incarnation_from_before_a_restore_is_not_followed_and_blinds_nobody`.
