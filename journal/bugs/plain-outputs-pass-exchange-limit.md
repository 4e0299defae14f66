# plain-outputs-pass-exchange-limit

State: fixed. Rank 2.

- **Found by:** a model developer, when the control of `band-ends-pass-exchange-limit` failed after that fix.
- **How it showed:** With a schedule at two limits on the exchange, `p_mw` and `q_mvar` passed them by 9 kW and 9 kvar at the band's ends. The area raised `unsafe_band`, though safe outputs existed.
- **Cause:** The search doesn't know those limits, and aimed only at the setpoint. Fixed outputs for it swing past them as the voltage moves.
- **Fix:** If that finds nothing, it aims inside the limits by that swing. This alone did nothing, since the tracer aims a single dispatch at the band's low end. The first aim now allows for that.
- **Cost:** A second search where the first fails. The room is an estimate, which [lacked two parts](plain-outputs-lack-room.md).
- **Test:** `tests/bugs/certify/band-ends-pass-exchange-limit.py --plain`, seen to fail without the fix.
