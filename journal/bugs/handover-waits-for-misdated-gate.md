# handover-waits-for-misdated-gate

State: open. Rank 3.

- **Found by:** the simulation with two copies, at seed 10600.
- **How it showed:** A handover hadn't begun after 15 s, though the gate was over a minute away. The active copy went on working.
- **Cause:** An area foresees a gate from the date of the last, which was two minutes early. A handover waits from a minute before that time until the gate has passed.
- **Fix:** None yet. The wait protects a successor that must save a new summary. Dropping it would trade a slow handover for a fallback.
- **Test:** None in CI. The `simulate` example shows it, with `--plant --standby --first 10600 --seeds 1`.
