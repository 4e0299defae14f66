# late-close-overtakes-delay

State: fixed. Rank 2.

- **Found by:** a model reviewer, reading the code for the cause of `late-order`.
- **How it showed:** A `Close` that a cut held up closed the gate after `admin delay` had been acknowledged.
- **Cause:** It named only its cycle.
- **Fix:** It names the delay that its sender saw, and is refused if that has grown. The scheduler then waits the delay out.
- **Cost:** Log version 5. One more read for `admin close`, and for a client that names no delay.
- **Test:** `crates/ledger/tests/rules/transcripts/late_orders.txt`, and `held_up_calls_of_an_earlier_client_undo_no_later_order` in
  `crates/simulation/tests/scenarios/late.rs`, which was seen to fail.
