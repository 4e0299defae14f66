# little-play-refused

State: open. Rank 3.

- **Found by:** a model tester, on the real programs.
- **How it showed:** A far battery needs 13% of its charge to hold its bus across the band. The day is refused for "too little flexibility", though a harder one is certified.
- **Cause:** Play is tried only if no plain centre exists. Here a near battery's Q just holds the bus, by swinging the exchange, so the run fails later.
- **Fix:** None tried yet. Try `Run::with_play` also where `Pending::finish` or `Run::coarse` would refuse.
- **Cost:** None. The area falls back, and says why.
- **Test:** `tests/bugs/sets/little-play-refused.py`, an expected failure.
