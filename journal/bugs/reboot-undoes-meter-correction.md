# reboot-undoes-meter-correction

State: fixed. Rank 1.

- **Found by:** a model, by reading. A model developer reproduced it.
- **How it showed:** A copy booted while it was cut off, with its clock 45 s fast, and got a wrong mean of 1.1 MW. The other copy got the correction, 0.2 MW. The first was rebooted, which put its clock right, and its link returned. The statement went back to 1.1 MW, in 3 runs of 3.
- **Cause:** A row that came before a process had learnt the time was dated back by the boot clock. A reboot ends that clock, so the row went by the machine's time of day, and no later than the boot. That is right unless the clock's error has changed since.
- **Fix:** Rows are [ordered by their documents' revisions](../meter-readings.md#which-row-stands), and by no clock. No dating can order the rows if the machine was cut off for that whole boot. Take a second run in which it boots and gets its row 4 s later, just after the other copy's, with its clock only 41 s fast.
  Both runs leave the same disks and the same later messages, but a different row should stand in each.

  | on paper | why not |
  | --- | --- |
  | Such a row never replaces another | A correction that got 200 would lose, even with every clock right |
  | Refuse rows until the time is known | A cut-off area would lose its readings after every restart |
- **Cost:** A feed must number its files.
- **Test:** `tests/bugs/payments/waiting-row-keeps-its-place.py --reboot`. Namespaces give the process a new boot ID and boot clock.
