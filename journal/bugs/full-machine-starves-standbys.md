# full-machine-starves-standbys

State: fixed. Rank 1.

- **Found by:** a model tester, who tried [the changes to pools](../pool-tail.md) before their release.
- **How it showed:** A third machine joined with a full disk, and nobody gave an order. Nine of 14 areas then answered 202, though both their machines were sound. When one of those died, the standbys had no outputs.
- **Cause:** The pool ordered moves to that machine by itself, again and again. While an area fills a new copy, it sends its standby nothing.
- **Fix:** By itself, a pool only hands areas to their standbys, and only on machines that report no trouble. To shun a machine after a failed move would still have left each first try to do harm.
- **Cost:** A machine with no standbys, such as a new one, gets no running area until `pool balance`, as in 0.6.0. A move that a person orders still leaves the standby behind while it is tried.
- **Test:** `tests/bugs/copies/full-machine-starves-standbys.py`, and `only_a_person_moves_an_area_to_a_machine_that_is_not_its_standby`.
