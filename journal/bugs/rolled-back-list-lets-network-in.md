# rolled-back-list-lets-network-in

State: fixed. Rank 1.

- **Found by:** a model tester. 0.6.0 has it too.
- **How it showed:** Two buses traded numbers. The mended list was taken, its network was refused for a typo, and the old list was put back. The mended network was then accepted beside the old numbers, and a line ran at 125% with no alarm.
- **Cause:** Only a list's last change was looked at. Where two buses trade numbers, the way back looks just like going ahead.
- **Fix:** [The list's changes since its network](../fitting-lists.md#several-changes) are gone through in order, so the second such step is known as the way back. A first fix looked only at the last period, and still let the network in if the list had been mended 16 minutes earlier.
- **Cost:** A real move, followed by a renumbering by `PUT` that trades just those two buses' numbers, is refused, and needs `flexgate deliver`. An area keeps up to 17 earlier revisions of each list that names buses.
- **Test:** `tests/bugs/deliveries/rolled-back-list-lets-network-in.py`, also with `--late`, and `mended-list-changes-before-case.py --back` for a scheduler. Each role has a Rust test whose name ends in `however_long_that_took`.
