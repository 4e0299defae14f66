# old-standby-forgets-outage

State: fixed. Rank 1.

- **Found by:** a model tester, on a build of 0.7.0. No release has it.
- **How it showed:** A pair was upgraded one machine at a time. The new copy noted an outage and died, and the copy of 0.6.0 took over. Once that was upgraded too, it used the battery that was out, and loaded a line to 124% with no alarm.
- **Cause:** The note had a new format. 0.6.0 took it for an unreadable one, and wrote its placeholder back, which erased the citations.
- **Fix:** The note keeps the format of 0.6.0, and what is new follows it, where that release doesn't read. Its standby now holds for the right document, and obeys the homes.
- **Test:** `tests/bugs/copies/old-standby-forgets-outage.py`, and the same with `--returns`. They need `FLEXGATE_0_6`.
