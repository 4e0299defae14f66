# outage-before-gate-drops-security

State: fixed. Rank 1.

- **Found by:** a model tester, on `215113ca`.
- **How it showed:** The registry was down over a gate's time. Then, 0.7 s after the gate, the rough stopgap was published with 135 trips unchecked, though a solve secures all in 2.5 s.
- **Cause:** A solve that began ahead counted its time from its own start, and had spent it waiting for the registry.
- **Fix:** A solve's time runs from the gate. Before that it never hurries.
- **Cost:** A day that must hurry is now published after its time from the gate, even if it began ahead.
- **Test:** `tests/bugs/schedules/outage-before-gate-drops-security.py`, which fails on `215113ca`. `time_before_the_gate_brings_no_haste_and_no_stopgap` pins the rule.
