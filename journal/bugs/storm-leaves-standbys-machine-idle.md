# storm-leaves-standbys-machine-idle

State: fixed. Rank 3.

- **Found by:** a model developer, in [the national day](../national-day.md).
- **How it showed:** One of a pool's machines ended a storm after 46 s and another after 94 s, though each had standbys of the other's areas.
- **Cause:** No area moved without an order. A handover would also have voided its coarse summary.
- **Fix:** A successor inherits a coarse summary, and goes on to the full one. With `help_in_storms`, which is off by default, a machine that is behind hands such areas to idle ones. [The design](../pool-tail.md#an-idle-machine-takes-work).
- **Cost:** With a standby, each coarse summary is also an entry of the journal.
- **Test:** `tests/bugs/copies/storm-leaves-standbys-machine-idle.py`.
