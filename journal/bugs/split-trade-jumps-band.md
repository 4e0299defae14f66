# split-trade-jumps-band

State: open. Rank 2.

- **Found by:** a model tester, on `864b421`. `0e0760a` had no guard on a step.
- **How it showed:** Two split busbars had a battery each. At a certified exchange, one tap kept the band up to a supply of 0.96450 pu, and the next from 0.96472 pu. In random cases, mostly with tighter bands, the gap reached 0.0027 pu. A capacitor on a split busbar does it too.
- **Cause:** `overlap` in `crates/grid/src/circuit/substation/travel.rs` takes the same power at both ends of the band, but `dispatch` lets each split busbar's power move with its own voltage.
- **Fix:** None has been tried: it was found late. The guard on a step needs a margin for the power that the busbars can trade.
- **Test:** `tests/bugs/sets/split-trade-jumps-band.py`, expected to fail.
