# markless-backup-undoes-outage

State: fixed. Rank 1.

- **Found by:** a model tester, on the first form of [the folder's mark](../folder-evidence.md). No release has it.
- **How it showed:** A backup from before the mark undid an acknowledged outage, with no alarm: 46 MW on the dead line. It was copied over a running scheduler's folder, or only its differing files into a stopped one's.
- **Cause:** Such a restore leaves the mark sound, and that vouched for any former content.
- **Fix:** At a start it vouches for none. While the scheduler runs, it vouches only for what the folder first had after its first mark.
- **Cost:** One more file in `state`.
- **Test:** `tests/bugs/deliveries/markless-backup-undoes-outage.py`, with and without `--running`.
