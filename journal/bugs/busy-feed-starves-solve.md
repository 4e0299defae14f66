# busy-feed-starves-solve

State: fixed. Rank 1.

- **Found by:** a model tester.
- **How it showed:** Two schedulers, 30 ms from the replicas, got `meter.csv` ten times a second. A grid of two buses had no schedule in 30 s, and the cycle was skipped. So it was with 250 ms and one file a second.
- **Cause:** Before a solve, `Deliveries::settle` went on until a pass found nothing to deliver. A pass takes about three round trips, and another file came within each.
- **Fix:** It returns once the files that were due are saved, and leaves later ones to its next turn. If other senders keep overtaking them, the solve waits 10 s or a quarter of its time at most. Putting back refused or lost files still comes first. The script's cycles are published in 0.6 s and 4.4 s.
- **Cost:** A file that is overtaken for that long is not confirmed, and may miss that solve.
- **Test:** Its script, also with `--far`. Both failed before the fix.
