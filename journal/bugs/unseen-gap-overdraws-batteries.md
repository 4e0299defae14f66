# unseen-gap-overdraws-batteries

State: open. Rank 1.

- **Found by:** a model developer, by reading, while it mended [takeover-overdraws-batteries](takeover-overdraws-batteries.md).
- **How it showed:** Not seen. Outputs of last resort can ask a battery for more than it has, under their alarm. That falls short of promise 9.
- **Cause:** They go by the recorded charge unless there is a sign of a gap. Outputs that changed unshipped in the 30 s before a takeover leave none, nor does a rollback in place within one cycle.
- **Fix:** None yet. To doubt every takeover would overload the line after a planned handover.
- **Cost:** None.
- **Test:** None.
