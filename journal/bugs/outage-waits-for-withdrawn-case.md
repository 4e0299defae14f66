# outage-waits-for-withdrawn-case

State: open. Rank 2.

- **Found by:** a model tester. It came with [the fitting of lists](../fitting-lists.md), and 0.6.0 doesn't have it.
- **How it showed:** A renumbered case was refused, and a first outage in the old numbers waited for it. The old case came again under a higher revision, but the list stayed refused, with an alarm. The schedule put 60 MW on the line that was out. An area has no summary then.
- **Cause:** A list with only new rows doesn't show which network it is for, and its basis stays the refused one for good.
- **Rejected:** to take the list once the case is withdrawn. The same bytes may have been written for that case, and would then take another line out with no alarm.
- **Done so far:** The refusal and the manual say to deliver the list again.
- **Test:** `tests/bugs/deliveries/outage-waits-for-withdrawn-case.py`, as an expected failure.

Nothing that the scheduler is given tells the two cases apart. A feed that is made from the same model as the export writes `bus:1-3` for the line to the mill, and one that knows nothing of the export writes it for the line to the town. The files, their order and their times are the same. So whichever line a program takes out is wrong in one of them, and taking out both can island a bus that is fed. Only the sender's repeating it, after the withdrawal, says which.
