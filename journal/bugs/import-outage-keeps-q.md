# import-outage-keeps-q

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** With an imported plant out of service, its planned Q stayed on, and the exchange missed by 0.3 Mvar.
- **Cause:** `import` moved planned Q to a separate load.
- **Fix:** A flexible device has its own `q_plan_mvar`, and its outputs are absolute.
- **Cost:** A controllable element whose Q follows a series needs both bounds on Q, or `--flexible`. A CHP plant that stops during the day
  holds its Q steady, with a note.
- **Test:** `an_offered_plant_keeps_its_plan_and_takes_its_reactive_power_out_with_it` in `crates/grid/tests/inputs/elements.rs`. Seen to
  fail without the fix.
