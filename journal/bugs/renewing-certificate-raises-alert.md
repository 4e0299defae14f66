# renewing-certificate-raises-alert

State: fixed. Rank 3.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** An area's first certificate of 20 days raised the alert at once, though it would renew itself.
- **Cause:** The check asked whether it had been renewed, and not whether it could be.
- **Tried and undone:** Counting one that can be renewed only once it has under a quarter of its life left.
- **Why:** Nothing renews a person's certificate, yet one of under 120 days then got less than 30 days' notice. Two tests of the warning failed too.
- **Fix:** A process that renews its certificate says so when it asks for revocations. Only then does the alert wait for the last quarter.
- **Cost:** A field in that call. A process of 0.4.0 still raises the alert.
- **Test:** The tester's script, which failed before.
