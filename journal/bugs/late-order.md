# late-order

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** After a cut of two seconds, a held-up copy of `admin release` undid a later `admin hold`, and the area was dispatched.
- **Cause:** Clients and replicas repeat any command, and `SetStanding` and `Enrol` had nothing that placed them in order.
- **Fix:** Each names the revision that its sender saw, and the ledger keeps the revision of each area's last order. An order that changes
  nothing still moves that on. For a client that names none, the receiving replica reads it, which covers a delay between replicas but not
  one on the way from the client. Moving the fence for a stale copy too was rejected: it would refuse a right order that is on its way.
- **Cost:** Log version 5. One more read for each order. Of two orders that cross, one is refused.
- **Test:** `crates/ledger/tests/rules/transcripts/late_orders.txt`. The file failed when its commands were given the rules of log version
  4; it stops at its first wrong line, so later lines were not seen to fail one by one. `the_last_acknowledged_order_stands` in
  `crates/simulation/tests/seeds.rs` delivers what cuts held, and fails without the check.
