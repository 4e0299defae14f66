# renewal-cuts-off-old-gateway

State: fixed. Rank 1.

- **Found by:** a model tester, on `c7389557`.
- **How it showed:** Between steps 3 and 4 of the upgrade, an area of 0.4.0 renewed. Its gateway then had no outputs, and no reading reached the area.
- **Cause:** 0.4.0 refuses the new signer on its link. The registry spared only an area with a standby, and knows of no gateway.
- **Fix:** Every area that couldn't verify the answer is refused. One with no standby is still renewed in its certificate's last hundredth, or last minute, since the end would stop the area itself.
- **Cost:** An area of 0.4.0 with a gateway must be upgraded within about six months of falling due.
- **Test:** `tests/bugs/cluster/renewal-cuts-off-old-gateway.py`, which fails on `c7389557`. It waited for the renewal, and now allows for none. It needs 0.4.0, so there is also `an_area_of_0_4_gets_no_renewal_that_its_gateway_or_absent_standby_would_refuse` in `crates/flexgate/tests/replicas/renewal.rs`.
- **Since 0.6.0:** Programs of 0.4.0 are not served, so the fix and its tests are gone.
