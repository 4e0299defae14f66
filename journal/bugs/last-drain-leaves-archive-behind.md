# last-drain-leaves-archive-behind

State: fixed. Rank 1.

- **Found by:** a model tester, on 0.6.0.
- **How it showed:** In a pool of two, a machine rebooted while its archive was being copied, and came back as the standby. The drain ended at once, and 10 of 12 proofs left with the machine.
- **Cause:** Only a handover, and a copy that leaves, checked what the other lacked. A standby of a pool of two does neither.
- **Fix:** With one other machine at work, the drain asks each standby to make a leaving copy's check against that machine, and waits until it passes.
- **Cost:** Such a drain takes as long as the archive does. It adds two routes between machines.
- **Test:** `tests/bugs/copies/last-drain-leaves-archive-behind.py`.
