# long-orders-stall-scheduler

State: fixed. Rank 2.

- **Found by:** a model tester, on `3027a093`.
- **How it showed:** 105,120 orders for one area took 25 to 33 s to answer, and as long at each later delivery and gate.
- **Cause:** Each row was compared with all of its area's earlier ones, and every delivery read the list again.
- **Fix:** One pass through time finds a clash, with the running orders' tightest bounds in two heaps. An unchanged list isn't read again.
- **Cost:** Of several clashes, it names the earliest in time, which may not be the first in the file.
- **Test:** `a_clash_is_found_just_when_some_two_orders_have_one`, and `tests/bugs/deliveries/long-orders-stall-scheduler.py`.
