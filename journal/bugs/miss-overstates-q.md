# miss-overstates-q

State: open. Rank 3.

- **Found by:** a model tester, as part of [room-is-loose](room-is-loose.md).
- **How it showed:** An ordinary area's `miss` in Q was 1.6 to 2.1 times the worst that a power flow shows.
- **Cause:** The bound takes each branch's losses at the greatest flow of the whole set, together with the whole shortfall, which no one dispatch has at once.
- **Tried:** [A sharper sweep](../tighter-room.md) brought 1.7 to 1.9 down to 1.5 to 1.7. The aim of 1.3 needs a bound for each witness.
- **Cost:** Little, since a miss of Q now takes next to no room from P. Voltages keep more room than they need.
- **Test:** `so_is_its_miss_of_q`, in `crates/summariser/tests/summaries/misses.rs`, is expected to fail.
