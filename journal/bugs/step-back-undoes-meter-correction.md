# step-back-undoes-meter-correction

State: fixed. Rank 1.

- **Found by:** a model, by reading. A model developer reproduced it.
  A model tester found it too, with no copy cut off: the replicas' clocks went back 2 minutes, and a correction that the standby took 65 s later was lost, in 3 of 3 runs. That tester's load with wrong clocks lost the last correction of 6 of 144 periods.
- **How it showed:** Every clock was 45 s fast, and a cut-off copy got a wrong mean. The clocks were put right, and within those 45 s the other copy got the correction. The period was paid 0 in place of 4.
- **Cause:** Two copies' deliveries were ordered by the registry's time alone, which goes back with most replicas' clocks. [A reboot](reboot-undoes-meter-correction.md) can do the same.
- **Fix:** Rows are [ordered by their documents' revisions](../meter-readings.md#which-row-stands), and by no clock. Before that we built [three](../alternatives/meter-step-back.patch) that change no format, and kept none. Each misorders a case that held before.
  Each ran twice on a real pair in every case, with the same result:

  | attempt | the wrong row waits | the correction waits | the same, but both come after the step, which only one copy saw |
  | --- | --- | --- | --- |
  | None | **Wrong** | Holds | Holds |
  | A copy dates its unsent rows anew when it learns of the step | **Wrong** | **Wrong** | Holds |
  | Every row is dated back from the replicas' next answer | Holds | **Wrong** | Holds |
  | A copy dates no new row before the time that it went back from | Holds | Holds | **Wrong** |

  We guessed that the first would mend the bug, and didn't find out why it doesn't. It passed the other 55 runs of `tests/bugs/payments`.
  The second passed all 56, so those alone would have let it in. It fails because the row that was sent keeps its fast date. The third ran only these cases.

  A cut-off copy learns how far the time went back, but not when, nor which side of the step the other copy's row is on.
- **Cost:** A feed must number its files.
- **Test:** `tests/bugs/payments/clock-jump-undoes-meter-correction.py --replicas`, and `no_wrong_clock_undoes_a_correction` in `crates/agent/tests/payments.rs`.
  `waiting-row-keeps-its-place.py`, with and without `--after`, has the other two cases.
