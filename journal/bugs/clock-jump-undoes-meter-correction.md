# clock-jump-undoes-meter-correction

State: fixed. Rank 1.

- **Found by:** a model tester.
- **How it showed:** A cut-off copy's clock jumped 45 s, and it got a wrong row. On its return that replaced its successor's correction, and the period paid 0 for 4. Under load, corrections were also lost at a copy whose clock was 100 s slow.
- **Cause:** A row was dated for good on arrival, by a clock that believed any jump ahead, and by the machine's own until the replicas had first answered.
- **Fix:** A delivery is timed by the boot clock. Unless the registry's time is known, its rows are saved undated, and are dated back from the replicas' next answer. The ledger also believes a time up to 5 minutes ahead of its leader's clock, not 1. See [the design](../meter-readings.md#which-row-stands).
- **Cost:** After a start or a jump, a fallback may wait up to 2 s for the time. `state/meter` has a new form.
- **Test:** `tests/bugs/payments/clock-jump-undoes-meter-correction.py`, and `no_wrong_clock_undoes_a_correction` in `crates/agent/tests/payments.rs`.
