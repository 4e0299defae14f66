# old-gateways-row-hides-opening

State: fixed. Rank 1.

- **Found by:** a model tester, after the points left the files. No release has it.
- **How it showed:** A gateway of 0.4.0 had left an open row. The breaker closed, and its point later turned invalid. The operator's first file reported an opening, and was passed over, at 125%.
- **Cause:** The row had not changed.
- **Fix:** The first delivery since a point was new may be news, if its row says open or out. The area then holds, as for any unknown order.
- **Cost:** It takes a second delivery. A stale row that says closed gets no such benefit, or two routine deliveries would close an open breaker.
- **Test:** `a_first_delivery_that_repeats_an_inherited_opening_is_not_passed_over`. The tester's script needs the program of 0.4.0, and showed the overload only without the fix.
