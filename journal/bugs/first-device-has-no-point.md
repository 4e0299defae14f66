# first-device-has-no-point

State: fixed. Rank 2.

- **Found by:** a model tester, on `f5d75711`.
- **How it showed:** An area's first flexible plant had no point, and the setpoint stayed valid: 224%.
- **Cause:** Outputs were compared with the rows only if some device's row was used.
- **Fix:** They are compared if any setpoint or output is used.
- **Cost:** A points file with setpoints alone needs a row for each flexible device, with a `used` of 0.
- **Test:** `a_setpoint_is_invalid_while_any_device_has_no_row`, in the gateway.
