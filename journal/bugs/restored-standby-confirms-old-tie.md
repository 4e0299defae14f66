# restored-standby-confirms-old-tie

State: fixed. Rank 1.

- **Found by:** a model tester.
- **How it showed:** A standby was down when its area reported a switch. After a restore it started first, and confirmed the old feeder. The neighbour passed a schedule that loaded its line to 125%.
- **Cause:** Either copy's summary confirmed a tie, though only one may have had the switch on file.
- **Fix:** While the registry waits for its area to confirm a tie, a copy whose record doesn't show that it ran the area offers nothing until the other has answered (`confirming.rs`).
  If that one has saved a switch that the registry lacks, the first gives way to it.
- **Cost:** After a restore, a tied area with a standby needs both copies, a new switch or `set-feeder`. A tied area has one more finding until it has confirmed.
- **Test:** `tests/bugs/saved/restored-standby-confirms-old-tie.py`, which failed without the fix.
