# renewing-certificate-raises-alert

State: fixed. Rank 3.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** An area's first certificate of 20 days raised the alert at once, though it would renew itself.
- **Cause:** The check asked whether it had been renewed, and not whether it could be.
- **Fix:** One that can be renewed counts once it has under a quarter of its life left.
- **Cost:** A person's certificate of under 120 days gets less than 30 days' notice.
- **Test:** The tester's script, which failed on `7cef2689`.
