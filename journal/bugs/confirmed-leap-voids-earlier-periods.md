# confirmed-leap-voids-earlier-periods

State: fixed. Rank 1.

- **Found by:** a model tester, who read the fix of [confirmed-leap-still-paid](confirmed-leap-still-paid.md). That fix caused it, and no release has it.
- **How it showed:** The clocks were an hour fast for a few seconds. After `confirm-leap`, the running period, which was scheduled before the leap, was unpaid. If the clocks had first been set back too far, earlier periods were too.
- **Cause:** A void had no lower end, and began at the least stamp that fell.
- **Fix:** The registry [finds where the leap began](../void-cycles.md#where-a-leap-began), and the void begins no earlier than that cycle's period. A stamp that fell by more than the clocks had leapt is passed over.
- **Cost:** A confirmation reads the ends of 192 cycles. No format changed.
- **Left:** An outage during the leap looks like its beginning, so the leap's cycles before it keep their records unless their periods are scheduled again. A leap of under 17 minutes may leave no hole that stands out. If the clocks were then set back too far, and no right stamp came until they had passed the leap's last, the wrong stamp still counts.
- **Test:** `tests/bugs/payments/confirmed-leap-voids-earlier-periods.py`, also with `--overshoot`, and `a_leap_voids_no_cycle_from_before_it`.
