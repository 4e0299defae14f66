# ties-in-disorder-falsify-fallback

State: open. Rank 2.

- **Found by:** a model tester, on 0.6.0.
- **How it showed:** Two revisions of `ties.csv` came in the wrong order, or a later one corrected a switch's time. Both neighbours' fallbacks were then wrong by the whole section until their next readings, with no dispute.
- **Cause:** An area keeps a tie's state, and the registry its history. A lower revision that comes late is never reported, and a higher one can't take a switch back.
- **Fix for the order:** A late row of an earlier switch is accepted. If it fills a gap in the registry's history, and the feeder rests on this area's last word, it is reported, and then the standing feeder again. The first files it and disputes the tie, and the second ends that. It needs no new command.
- **Cost:** Both neighbours make a new summary. A late row that waits for the registry is lost in a restart.
- **Still open:** A later date for the same feeder. A feed that repeats the feeder with the present time sends the same rows, as the manual's cures ask of operators, and there the first date is the true one. So neither reading is safe. An administrator can date the switch again, and a new meter reading ends the error.
- **Test:** `tests/bugs/orders/ties-in-disorder-falsify-fallback.py`. With `--redated` it is an expected failure.
