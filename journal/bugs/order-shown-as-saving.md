# order-shown-as-saving

State: fixed. Rank 2.

- **Found by:** a model tester. No release has it.
- **How it showed:** `study` showed an order that drained stores in the last hour as a saving of 1,625, far under the bound with no orders. Orders for the setpoints that the areas already had added 1,285.
- **Cause:** Orders are facets, so a solve took the point nearest the plan within them for the plan. Stored energy was counted from that point, so what an order drained was free. Its worth also came from the prices at that point, so an order changed the worth of every area's stores.
- **Fix:** An ordered set remembers its whole set's nearest point. The worth comes from a solve of the plans at those points, and the energy between the two points is added to every cost at the end. The solve itself keeps its zero, since the plans' cost is found before stored energy has a worth. Payments for leaving the plan were right already.
- **After:** The draining order costs 981 and 1,031 on two days. Orders for the same setpoints change the cost by −0.6 and −1.4, which is 0.02 and 0.94 under the bounds with no orders. On the second day the binding branches carry slightly more, which is worth 1.7, so the cause is probably the fit of their room for errors.
- **Cost:** A day with orders solves its plans once more, or 16 periods of them on a large grid with ramps or contingencies. That wasn't timed.
- **Test:** `stored_energy_that_an_order_drains_is_paid_for` and `an_order_that_raises_a_price_makes_stored_energy_no_dearer` in `crates/scheduler/src/desk/tests/orders.rs`.
- **Second fix:** A rough stopgap gave stored energy no worth, and a hurried solve valued it with the orders kept. Both now take it from up to 16 periods' plans with no orders, solved roughly and with no search for guards. Only days with orders pay for that. `an_order_costs_as_much_in_haste_and_in_a_stopgap` shows it.
