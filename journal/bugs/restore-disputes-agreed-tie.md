# restore-disputes-agreed-tie

State: fixed. Rank 3.

- **Found by:** a model tester.
- **How it showed:** A restore lost a switch that one neighbour had reported, and the switch back from the other. The second started first. The tie was disputed, and neither had a summary.
- **Cause:** Areas repeat their last switches in the order in which they start. A report that changes the feeder, but is dated before the last switch, disputes the tie.
- **Fix:** Dates alone won't do, since a slow clock would then give the wrong feeder with no alarm. But each area keeps when its document first came, and now says so. After a restore, a report that is earlier both by its date and by its arrival is filed as a past switch. The lost log had them in that order too.
- **Cost:** None.
- **Points:** Their switches have no document, and still disputed the tie in 0.6.0. Such a report now says when the source last sent that state. A closing that a restored registry lacks is reported again, though its point has turned invalid.
- **Test:** `tests/bugs/saved/restore-disputes-agreed-tie.py`, `tests/bugs/gateway/restore-disputes-tie-of-point.py`, and the transcript `repeated_switches` in `crates/ledger`.
