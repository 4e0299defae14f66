# next-forecast-skips-closed-cycle

State: fixed. Rank 1.

- **Found by:** a model tester.
- **How it showed:** A gate closed on a whole forecast, and a feed then sent the next cycle's 96 periods. Both schedulers said "no row has the time" until the deadline, and every area lost the cycle.
- **Cause:** A solve takes the newest inputs, as the registry demands, and a forecast replaced the one before it whole.
- **Fix:** `Inputs::for_cycle` (`scheduler/src/inputs/dropped.rs`) takes each missing row from the latest earlier version that has it ([and was in force](refused-forecast-fills-rows.md)). It reads only the registry, so the gate, the reactive study, `study --save` and the drill agree, after a takeover too. It also covers a forecast that comes just before the gate, or ends early.
  Refusing the file would have lost the next cycle instead. Going back to the gate's version would have dropped an outage that came with it.
- **Cost:** Two more calls for each earlier forecast that is read, and no solve ahead of such a gate. The notice about the missing rows stays until the cycle ends. If a list names a profile that the earlier forecast lacks, the cycle still needs a forecast. So it does if the new forecast starts before the cycle and ends within it: that one counts as run out.
- **Test:** Its script, also with `--early` and `--short`. All three failed before the fix.
