# steady-charge-ages-out

State: fixed. Rank 3.

- **Found by:** a model tester.
- **How it showed:** A resting battery's source answered each second, with the tag of its last change. The area withdrew its summary, since `charge.csv` was too old. It needs a gateway's `max_age_s` above the area's `max_age.charge_s`, which the defaults don't have.
- **Cause:** The gateway never delivered the same dated charges twice, even if a source had confirmed them since.
- **Fix:** Charges go again in their next interval if a source has confirmed any of them since.
- **Test:** `a_steady_charge_goes_again_once_its_source_has_confirmed_it`, and `tests/bugs/gateway/steady-charge-ages-out.py`, which fails on 0.5.0.
