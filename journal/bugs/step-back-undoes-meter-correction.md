# step-back-undoes-meter-correction

State: open. Rank 1.

- **Found by:** a model, by reading. A model developer reproduced it.
- **How it showed:** Every clock was 45 s fast, and a cut-off copy got a wrong mean. The clocks were put right, and within those 45 s the other copy got the correction. The period was paid 0 in place of 4.
- **Cause:** Two copies' deliveries are ordered by the registry's time alone, which goes back with most replicas' clocks. By reading, the same can follow if a machine on a wrong clock takes a row and reboots before any replica has told it the time.
- **Fix:** None was built. We weighed three:
  - A copy dates its unsent rows anew when it learns of the step. Those that were sent keep their dates, so a correction that waited would then lose.
  - Each copy never lets its time go back. One that saw a short leap of a day would then overrule the other for a day.
  - The registry counts its steps back, and tells areas a time that only rises. That changes the log and the protocol, and one leader's wrong clock would move it for all but a cut-off copy.
- **Cost:** None.
- **Test:** `tests/bugs/payments/clock-jump-undoes-meter-correction.py --replicas`, an expected failure. It holds by chance if the takeover outlasts the step.
