# rolled-back-list-lets-network-in

State: fixed. Rank 1.

- **Found by:** a model tester. 0.6.0 has it too.
- **How it showed:** Two buses traded numbers. The mended list was taken, its network was refused for a typo, and the old list was put back. The mended network was then accepted beside the old numbers, and a line ran at 125% with no alarm.
- **Cause:** Only a list's last change was looked at. Where two buses trade numbers, the way back looks just like going ahead.
- **Fix:** [All of the period's changes](../fitting-lists.md#several-changes-in-a-period) are gone through in order, so the second such step is known as the way back.
- **Cost:** A real move, followed within a period by a renumbering that gives the device its old number again, is refused. If the network comes over a period after the first change, and within one of the way back, that still passes for going ahead.
- **Test:** `tests/bugs/deliveries/rolled-back-list-lets-network-in.py`, and `mended-list-changes-before-case.py --back` for a scheduler.
