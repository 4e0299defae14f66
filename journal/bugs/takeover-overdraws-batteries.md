# takeover-overdraws-batteries

State: fixed. Rank 1.

- **Found by:** the simulation with two copies, in 1 of about 1,100 seeds.
- **How it showed:** After several takeovers, the outputs for a coming period would have taken two batteries of 400 kWh 11 to 29 kWh below empty.
- **Cause:** The [last resort](short-downtime-overloads-line.md) keeps outputs that the recorded charge allows, where the plans would overload a line. It believed the record even when the area could tell that this had missed outputs, as on a copy that takes over while behind.
- **Fix:** At first, the journal noted each gap that had such a sign. [Two cases gave none](unseen-gap-overdraws-batteries.md), so [an argument](../last-resort.md) has replaced the signs.
- **Cost:** As for that bug.
- **Test:** That bug's, and `simulate --plant --standby --first 4375 --seeds 1`.
