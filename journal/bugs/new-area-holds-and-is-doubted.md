# new-area-holds-and-is-doubted

State: open. Rank 2.

- **Found by:** a model tester, by reading the fix of [held-exchange-voids-result](held-exchange-voids-result.md). A model developer ran it.
- **How it showed:** A new area had had no rows yet. Its load rose from 1 to 1.5 MW, as forecast, and its battery held the exchange. That raised the alarm `meter`, and the first schedule was `unverifiable`.
- **Promise:** docs/area.md: with no rows, "hold the exchange".
- **Cause:** Until an area has had rows, its batteries are taken to be idle or on their plans.
- **Why it is open:** The meter shows just the same if the batteries are idle and the forecast has wrongly moved. To allow it would let a new area pass on such a forecast, which is worse than an unpaid period. The batteries' charges could tell the two apart.
- **Test:** `tests/bugs/outputs/new-area-holds-and-is-doubted.py`.
