# takeover-moves-last-digit

State: open. Rank 3.

- **Found by:** the simulation, in 1 of 2,000 seeds.
- **How it showed:** A takeover changed one output of the running period from −0.548355624 MW to −0.548355625 MW. The simulation demands the same digits.
- **Cause:** Probably that outputs are read back rounded, and rounded again, as at a restart. That is not confirmed.
- **Fix:** None was tried.
- **Cost:** None. It is a milliwatt.
- **Test:** `simulate --plant --standby --first 2480 --seeds 1`.
