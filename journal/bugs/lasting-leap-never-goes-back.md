# lasting-leap-never-goes-back

State: fixed. Rank 1.

- **Found by:** a model tester, on `bf7c8391`.
- **How it showed:** Clocks were an hour ahead for 70 minutes. Once they were right, the next gate was 79 minutes off, with no alarm, and areas ran periods again that they had already run.
- **Cause:** The periods that were passed over had truly passed, and those of the present had been published.
- **Fix:** No process can tell this from clocks that are now wrong, so the alarm asks an administrator, who answers with `admin confirm-leap`. The periods that were scheduled too early then count as passed over, and the scheduler goes back as it does after a short leap. It still waits while most meters are ahead. [No rule can do without that answer](../void-cycles.md#a-lasting-leap-needs-a-person). It is taken at any later time, and also if the clocks were put right while a gate was closed.
- **Cost:** No new schedule until the administrator answers. True readings still mix with the leap's, so what was delivered during it goes largely unpaid.
- **Test:** `tests/bugs/cluster/lasting-leap-never-goes-back.py`, `a_leap_is_confirmed_wherever_in_a_cycle_it_ended` in `crates/simulation`, and `only_an_administrators_word_opens_scheduled_periods_again` in `crates/ledger`.

## Going back unasked

A trial build let `Redate` go back over published periods after a scheduler's skip. One battery followed four periods during an hour's leap, and the statement paid 4.00 for each. The clocks were then put right, and those periods came again.

| | as it is | going back |
| --- | --- | --- |
| The open cycle starts in | 79 minutes | 20 minutes |
| The first two periods, held when they come again, then pay | 3.48 | 3.44 |
| The other two, delivered twice, pay | 8.00 | 8.00 |
| Their first setpoints in the statement | Stay | Are replaced |

So it ends the wait. The earlier guess, that it would cost payments which waiting keeps, was wrong: both lose the same.

The last row is why it was withdrawn. The same run is also a true outage of an hour, after which every clock is wrongly set back by an hour. No process can tell the two apart.
There, going back replaces the lines of periods that were truly delivered and paid, and no correction of readings brings them back. Keeping the first lines instead would, after a leap, pay by setpoints that the area was no longer given.
Either trades a wait that has an alarm for a wrong statement. A fix needs two lines for one period, and readings that say which they belong to.
