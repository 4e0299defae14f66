# takeover-overdraws-batteries

State: open. Rank 1.

- **Found by:** the simulation with two copies, in 1 of about 1,100 seeds.
- **How it showed:** After several takeovers, the outputs for a coming period would have taken two batteries of 400 kWh 11 to 29 kWh below empty.
- **Cause:** Probably the [last resort](short-downtime-overloads-line.md), which keeps outputs that the recorded charge allows where the plans would overload a line. Its alarm was raised for that period. That is not confirmed.
- **Fix:** None was tried.
- **Cost:** Deliver a new charge reading after a takeover.
- **Test:** `simulate --plant --standby --first 4375 --seeds 1`.
