# switch-waits-for-verification

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** During a slow verification, an area went on commanding its neighbour's section for 9 to 14 s.
- **Cause:** The station heard of ties only when the publisher or the reporter called it.
- **Fix:** Each view goes straight to the station, as `Event::Viewed`. Its ties are laid over any older setting that a call still names.
- **Cost:** One more step of the state machine for each view.
- **Test:** `a_switch_reaches_the_outputs_while_the_agent_is_at_work_on_an_older_view` in `crates/area/src/runner/tests/judged.rs` failed
  without the fix. It then sent `Event::Opened`, and a less complete tie. Only the script covers the agent.
- **Its set-up was replaced,** with [that of another script](removed-list-acts-after-three-seconds.md). The reading contradicted the forecast, so the result came in 0.07 s, and the script passed with no verification to wait for. That takes about 5 s again.
