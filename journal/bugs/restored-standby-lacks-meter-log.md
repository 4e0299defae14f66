# restored-standby-lacks-meter-log

State: fixed. Rank 2.

- **Found by:** a model tester, on `b8e59035`.
- **How it showed:** A standby that came back on an old disk never got the meter's rows from meanwhile.
- **Cause:** Only a machine that was joining was sent the log, and those rows' documents had been retired.
- **Fix:** In a pool, the log is sent whenever the standby's is shorter.
- **Cost:** None.
- **Test:** None in the project.
