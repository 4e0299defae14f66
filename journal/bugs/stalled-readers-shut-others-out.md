# stalled-readers-shut-others-out

State: fixed. Rank 2.

- **Found by:** a model tester, before any release had it.
- **How it showed:** Sixteen areas of eight operators read their replies at 20 kB/s. They held 256 of the 268 MB for searches at every replica, and for 45 s or more an administrator was refused even a 2 kB read. Gates were unharmed.
- **Cause:** An operator may take twice what it leaves free. That is fair in a switch, whose queues drain. These never did, so each operator in turn kept two thirds of what was left.
- **Fix:** A call that finds no room makes the replica hang up on the operator that holds most, if one of its transfers has taken 2 s. Uploads are treated alike. See [the design](../overload.md#memory).
- **Cost:** While a part is full, a slow download of the operator that holds most may have to begin again, with the other calls on its connection.
- **Test:** `many_parties_unread_replies_shut_no_one_out`, `stalled_transfers_give_way_to_a_caller_that_holds_less` and `hanging_up_frees_what_unread_replies_hold`.
