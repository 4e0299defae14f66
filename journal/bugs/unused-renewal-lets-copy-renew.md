# unused-renewal-lets-copy-renew

State: fixed. Rank 1.

- **Found by:** the script of [stolen-key-renews-itself](stolen-key-renews-itself.md), which failed once on a starved machine.
- **How it showed:** A copy of a scheduler's old key got a renewal of its own, a few seconds after the scheduler had renewed. With the script's pause of 3 s cut to 1 and to 2 s, it did so in both runs on `73cb5446`.
- **Cause:** A renewal starts its line only when the log hears that it is used, since its reply may have been lost. Pings are not logged, so that waited for the client's next other call, which for an idle one is the end of a poll. The copy's renewal started no line, but it lasted for a certificate's whole life.
- **Fix:** A client makes one logged call with a renewal as soon as it has saved it.
- **Cost:** One more call for each renewal. A copy that asks within that round trip still gets one, as does a copy that asks first.
- **Test:** `a_renewal_shuts_out_a_copy_of_the_old_key_though_its_holder_makes_no_further_call` in `crates/flexgate/tests/replicas`. It fails without the fix. The script's two shortened runs hold with it.
