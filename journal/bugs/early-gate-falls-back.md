# early-gate-falls-back

State: fixed. Rank 3.

- **Found by:** a model developer, who listed it as a limit.
- **How it showed:** An administrator closed a gate well before its time. Areas that were still queueing for a core had no summary, and went on their fallback.
- **Cause:** An area foresaw its gate from the last, and made no coarse summary if the full one would be in time for that.
- **Fix:** That guess is deleted. A full summary that looks like taking over 1 s gets a coarse one first, as it did in trials and drills.
- **Cost:** Live storms make coarse summaries again, which [took a tenth](../early-gates.md) of a saturated machine. That was not measured again. `coarse = false` spares it.
- **Test:** `a_gate_that_closes_unannounced_while_it_queues_finds_a_summary` in `crates/area/src/runner/tests/coarse.rs` was an expected failure.
