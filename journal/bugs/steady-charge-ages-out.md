# steady-charge-ages-out

State: open. Rank 3.

- **Found by:** a model tester.
- **How it showed:** A resting battery's source answered each second, with the tag of its last change. The area withdrew its summary, since `charge.csv` was too old. It needs a gateway's `max_age_s` above the area's `max_age.charge_s`, which the defaults don't have.
- **Cause:** The gateway never delivered the same dated charges twice, even if a source had confirmed them since.
- **Fix:** One is in `journal/alternatives/gateway-fixes.patch`. It was not checked in time.
- **Test:** `tests/bugs/gateway/steady-charge-ages-out.py`, an expected failure.
