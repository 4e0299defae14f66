# old-row-overrules-new-tie

State: fixed. Rank 1.

- **Found by:** a model tester, while this release was being made.
- **How it showed:** A tie was added with `t` as its feeder. `u`'s feed then sent its last switch on file, to `u` 30 days before. The section moved, and `u` passed a schedule with its line at 125%.
- **Cause:** A new tie's last switch was dated 1970, so any news was later than the administrator's word.
- **Fix:** A live exchange dates the adding, so older news that contradicts it disputes the tie. A switch of the last 15 minutes still counts, since it may have crossed the order. Several scripts add a tie and then report a switch of two minutes before, and we knew that when we chose the time. Our first try set the date of the last switch, but areas took that for a switch, and waited for new readings of the section's batteries.
- **Cost:** A tie that switched there and back in those 15 minutes, with a feed that has only the first, is still taken wrongly. Ties that 0.6.0 added keep no date until they switch, or `admin set-feeder` names their feeder. A new command in log version 9.
- **Test:** `tests/bugs/orders/old-row-overrules-new-tie.py`, and the transcript `untimely_switches`.
