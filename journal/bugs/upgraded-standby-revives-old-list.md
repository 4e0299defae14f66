# upgraded-standby-revives-old-list

State: fixed. Rank 1.

- **Found by:** a model tester, on `3027a093`.
- **How it showed:** A stopped standby of 0.5.0 had an older list in its folder. After the upgrade that replaced the active copy's, and the line was at 150%.
- **Cause:** It became revision 0.1, which outranked a revision 0 that its copy had never seen.
- **Fix:** That of [upgrade-believes-cut-list](upgrade-believes-cut-list.md), and in a pair for the forecast too. When a copy's first file gives way to the other's, the plain file goes to `kept/replaced` with it, so it raises an alarm and holds nothing.
- **Cost:** A pair's forecast that came during the stop needs `flexgate deliver`, or the next one.
- **Test:** `tests/bugs/deliveries/upgraded-standby-revives-old-list.py`.
