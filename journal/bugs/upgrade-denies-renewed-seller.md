# upgrade-denies-renewed-seller

State: fixed. Rank 3.

- **Found by:** a model tester, on `c7389557`.
- **How it showed:** An operator renewed under 0.4.0 and sold its areas. After the upgrade it was denied its statement.
- **Cause:** Recording a renewal's first use needed a present area.
- **Fix:** For that and for `Renew`, an operator needs only a certificate in force.
- **Cost:** A seller's key lasts until it is revoked, if it is used.
- **Test:** `tests/bugs/cluster/upgrade-denies-renewed-seller.py`, which fails on `c7389557`. It needs 0.4.0, so there is also `an_operator_with_no_area_renews_and_is_denied_only_for_having_none` in `crates/flexgate/tests/replicas/renewal.rs`.
