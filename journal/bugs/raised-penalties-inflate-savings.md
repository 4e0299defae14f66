# raised-penalties-inflate-savings

State: fixed. Rank 3.

- **Found by:** a rerun of the script of [stopped-dear](stopped-dear.md), which gave no verdict.
- **How it showed:** One day, solved twice, had a `cost_on_plan` of 650,648 and of 605,912,420. Both schedules kept every limit, and cost the same.
- **Cause:** With a generator out, the areas must hold a line at its rating, and in about one run in ten the ordinary solve ended a few kVA over it. Rounding chooses the run, not load. A stricter solve then mended that, and the header priced the plans' overload at its penalties, 30 or 1,000 times as high.
- **Fix:** A schedule with no violation takes `cost_on_plan` from the ordinary solve, unless its relief cost more than that. It is `Optimal` only if its bound proves those smaller savings. The ordinary solve's last steps are no steadier than before: of 100 such runs the dearest cost 0.4% more than the least.
- **Cost:** None.
- **Test:** `crates/optimiser/tests/day/by_hand.rs`, `raised_penalties_do_not_inflate_the_savings_of_a_lawful_schedule`, which failed without the fix.
