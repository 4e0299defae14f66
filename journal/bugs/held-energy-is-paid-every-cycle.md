# held-energy-is-paid-every-cycle

State: fixed. Rank 1.

- **Found by:** a model tester, on 0.6.0.
- **How it showed:** A battery that was told to keep 0.125 MWh for eight periods was paid 499, in place of 62.50.
- **Cause:** Each cycle clipped the battery's plan by its real charge, which earlier schedules had set. So each plan gave the same energy again.
- **Fix:** The area's record has, after each period with outputs, how much more each battery holds than it would have unasked. The plan is clipped by the charge less that, and then by the real charge. It is a difference and not a second charge, so readings correct both. Chargers needed nothing: their state already counts from their plan, and the test shows them paid for their leeway once. The formula and settled statements are as they were.
- **Cost:** One entry in the station's journal, and a column in the stored day. Only a battery with a plan of its own has either, and 0.6.0 can't read the evidence of a day that uses the column. An area that loses its `state` may be paid once more. Energy that a schedule has put into a battery is no longer given back unpaid by its plan.
- **Test:** `tests/bugs/payments/held-energy-is-paid-every-cycle.py`, which fails on 0.6.0, and `energy_that_a_store_keeps_back_is_paid_once` in `crates/area/src/runner/tests/closed_loop.rs`, with restarts.
