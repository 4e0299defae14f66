# thousands-address-read-as-small

State: fixed. Rank 2.

- **Found by:** a model, from a tester's lead.
- **How it showed:** In a points file with semicolons and a device called `1.10`, the address `4.000` was read as 4.
- **Cause:** The name passed for a sign of the file's decimal mark.
- **Fix:** A station or address of that form is refused.
- **Cost:** Addresses that were saved with three decimals must be saved without.
- **Test:** `a_name_like_a_fraction_makes_no_address_of_thousands_a_small_one`, in the gateway.
