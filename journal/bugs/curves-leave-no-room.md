# curves-leave-no-room

State: fixed. Rank 2.

- **Found by:** a model tester, on `28777fa1`.
- **How it showed:** One rooftop of 117 kW on the standard Q(U) curve had an area of 20 buses refused, for the current in a transformer that the plan loads to 4%.
- **Cause:** The centre filled that transformer with the stores' Q, to gain room below a ceiling. The plan has no room at the ceiling. The curve's gaps need some at both, and no other centre was tried.
- **Fix:** Three dispatches between the two are tried as well. The area now keeps its whole range of P.
- **Cost:** Only periods whose first proof fails try them.
- **Test:** `a_centre_between_the_plan_and_the_even_one_has_room_for_a_curve` in `crates/summariser/tests/summaries/responses.rs`.
