# misnamed-network-goes-unseen

State: fixed. Rank 1.

- **Found by:** a model tester, on `3027a093`.
- **How it showed:** A derated network came as `Network@1.m`, and got 202. There was no alarm, the result was `passed`, and the line was at 125%.
- **Cause:** Any `.m` or `.json` is kept, since settings may be about to name it, and the refusals skipped such a document for ever.
- **Fix:** One that came after the network in force counts as refused after 10 s, or at once if its name differs only in case or folder (`inputs/unread.rs`). That covers a feed that keeps the old name. New settings that name it, or a later network, end the hold. It still gets 202, so that a rename by two `PUT`s works.
- **Cost:** A rename whose settings come over 10 s after its network holds the area meanwhile.
- **Test:** `a_network_that_the_settings_do_not_name_holds_the_area_until_one_is_delivered`, `a_feed_that_keeps_the_networks_old_name_holds_the_area`, and `tests/bugs/deliveries/misnamed-network-goes-unseen.py`.
