# early-gate-falls-back

State: open. Rank 3.

- **Found by:** a model developer, who listed it as a limit.
- **How it showed:** An administrator closes a gate well before its time. Areas that are still queueing for a core have no summary, and go on their fallback.
- **Cause:** An area foresees its gate from the last, and makes no coarse summary if the full one will be in time for that.
- **Fix:** None yet. The registry would have to announce such a gate, and wait for coarse summaries. To make one first every time would delay every full one.
- **Test:** `a_gate_that_closes_unannounced_while_it_queues_finds_a_summary` in `crates/area/src/station/tests/coarse.rs` is an expected failure. It shows only the
  area's part: that no coarse summary comes.
