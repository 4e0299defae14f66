# takeover-voids-frozen-summary

State: fixed. Rank 3.

- **Found by:** a model developer, in [the national day](../national-day.md).
- **How it showed:** A pool's machine was lost at the gate. Its 158 areas went on fallback though their standbys had the proofs and the same inputs, and the schedulers [began again](late-takeover-brings-edited-schedule.md).
- **Cause:** Only a claim with the active copy's token could keep a summary. After the gate, a successor can't send it again.
- **Fix:** A standby that has the last incarnation's record, its proof and its documents names the summary in its claim. The replica that finds the active copy unheard lends that claim the token. [The design](../pool-tail.md#a-takeover-keeps-the-summary).
- **Cost:** A summary is no longer stale after every takeover, so a checker must allow for `keeps` without `succeeds`.
- **Test:** `tests/bugs/copies/takeover-voids-frozen-summary.py`.
