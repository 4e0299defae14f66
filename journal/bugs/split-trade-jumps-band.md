# split-trade-jumps-band

State: fixed. Rank 2.

- **Found by:** a model tester, on `864b421`. `0e0760a` had no guard on a step.
- **How it showed:** Two split busbars had a battery each. At a certified exchange, one tap kept the band up to a supply of 0.96450 pu, and the next from 0.96472 pu.
  A capacitor does it too. With a battery on the high side the gap reached 0.0066 pu, and pandapower's tap controller never came to rest.
- **Cause:** `overlap` in `crates/grid/src/circuit/substation/travel.rs` took the same power at both ends of the band. Outputs, shunts and losses all follow the voltage.
- **Fix:** `dispatch` and a running area's judge test the taps exactly, with the power that the outputs draw at each end. The judge does so for a sole busbar too. Where the exchange is shared,
  the probes have one dispatch for the whole band, and the guard leaves room for shunts and losses. [The argument](../../docs/internals/substations.md#a-power-that-follows-the-voltage).
  A margin alone failed: `dispatch` had to refuse certified exchanges in 11 of 27 random substations.
- **Cost:** In 29 random substations with a shared exchange, the set lost 2% at the median and 13% at worst. Of 120, two are refused, since a capacitor widens a step past their band.
  `dispatch` follows the series twice more for each such busbar. It then [refused some certified exchanges](certified-exchange-refused-for-tap-step.md).
- **Test:** `crates/summariser/tests/summaries/tap_steps.rs`. `tests/bugs/networks/split-trade-jumps-band.py` adds resistance and load. The tests of the set, `dispatch` and the judge were seen to fail without the fix.
  `a_running_area_has_outputs_that_pass_for_every_setpoint` was later seen to fail too, on "the tap step of trafo 0", with the judge kept and both the guard's room for the swing and the probes' one dispatch undone.
  In a run by hand on the fix's last draft, pandapower's tap controller came to rest within the band in all 118 random substations that got a set. Before the fix, it failed to in 11 of 30.
