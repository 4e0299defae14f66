# handover-keeps-outdated-summary

State: fixed. Rank 3.

- **Found by:** a model tester who didn't write the code.
- **How it showed:** An outage was delivered to the standby alone. No alarm showed that. After a handover, four of four gates that were aimed at the claim named the old summary, and the area reported a failure.
- **Cause:** A successor claims with its predecessor's summary, and only then looks at its own input.
- **Fix:** It asks to keep the summary only if it has the very files that the active copy last shipped, the meter's aside, and refuses none. Each receipt names a network, forecast or list that the standby has otherwise, and after 15 s the active copy raises an alarm.
- **Cost:** If the two copies have different charge readings, a handover makes the summary stale until the successor has sent it again.
- **Test:** `a_successor_keeps_a_summary_only_for_the_same_input` and `a_standby_that_cannot_pass_on_a_document_raises_an_alarm` in `crates/area/src/runner/tests/pair.rs`.
