# late-order

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`. Another showed it on `7cef2689`, with a Python client that named no revision.
- **How it showed:** After a cut of two seconds, a held-up copy of `admin release` undid a later `admin hold`, and the area was dispatched.
- **Cause:** Clients and replicas repeat any command, and `SetStanding` and `Enrol` had nothing that placed them in order.
- **Fix:** Each names the revision that its sender saw, and the ledger keeps the revision of each area's last order. An order that changes
  nothing still moves that on. At first a replica read it for a client that named none, which missed a delay on the way from the client.
  Now such an order is `invalid`, and both clients read the revision once, before their first attempt.
  Moving the fence for a stale copy too was rejected: it would refuse a right order that is on its way.
- **Cost:** Log version 5. One more read for each order. Of two orders that cross, one is refused. Other clients must send `seen`.
- **Test:** `crates/ledger/tests/rules/transcripts/late_orders.txt`. The file failed when its commands were given the rules of log version
  4; it stops at its first wrong line, so later lines were not seen to fail one by one. `the_last_acknowledged_order_stands` in
  `crates/simulation/tests/seeds.rs` delivers what cuts held, and fails without the check.
  `an_order_must_say_what_its_sender_saw` in `crates/registry/tests/api/parties.rs` is for the second fix, and was not seen to fail. The
  second tester's script fails on `7cef2689`, and holds now.
