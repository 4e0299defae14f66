# unread-replies-kill-replicas

State: fixed. Rank 1.

- **Found by:** a model tester, with a script.
- **How it showed:** Six areas asked for their own summaries, and their downlink stalled. Every replica went from 60 MB to 2 GB, and aborted.
- **Cause:** The limit on unread replies was for each identity, with no total.
- **Fix:** Each replica has one budget, which a large request or reply must have before it is read or made. See [the design](../overload.md).
- **Cost:** A caller past its share is told to try again later.
- **Test:** `budget` in `crates/registry/tests/api`, and `a_request_with_no_room_is_turned_away_before_it_is_sent` in `crates/protocol`.
