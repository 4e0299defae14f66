# drill-fails-on-curves-and-weather

State: fixed. Rank 2.

- **Found by:** a model tester, on 0.4.0.
- **How it showed:** A drill of `generate --responding` with new weather calls outputs wrong.
- **Cause:** The drill's. The referee's power flow, with the curves and responding loads added, put the exchange 92.4 kW above its setpoint and 51.5 kvar below. The plants that gave all they had were 7.1 to 8.3% down, within the stated 10%: 188.8 kW, and by their curves 70.5 kvar of absorption. The drill allowed nothing for that Q.
- **Fix:** The drill works out from the curves how much Q can have gone with the lost P, and in which direction. Its allowance for losses is unchanged.
- **Cost:** None.
- **Test:** `tests/bugs/reports/drill-fails-on-curves-and-weather.py`, and `q_may_move_only_as_the_curves_of_plants_that_have_lost_power_do` in `crates/drill/src/replay/flow.rs`.
