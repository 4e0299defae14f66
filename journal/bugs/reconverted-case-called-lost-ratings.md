# reconverted-case-called-lost-ratings

State: fixed. Rank 1.

- **Found by:** a model tester, on `f5d75711`.
- **How it showed:** A grid that was converted again was refused for a rating that it never had, while its new `interfaces.csv` entered. The area was scheduled at the wrong bus.
- **Cause:** Ratings and voltage limits were compared by bus numbers, without following the buses.
- **Fix:** They follow their buses, at areas too. That also finds a loss that a renumbering hid. New couplers and points inside equipment have lost nothing.
  A list that has followed its buses or rows into a refused case waits for that.
- **Cost:** A list that comes before its case is still in force at once, since it may be a real move.
- **Test:** `a_limit_follows_its_branch_or_bus_to_another_number`, in grid's `references.rs`, and the scheduler's `a_list_that_follows_a_refused_case_waits_for_it_and_no_other_does`.
