# hung-copy-gets-opposite-orders

State: open. Rank 3.

- **Found by:** a model tester, on 0.6.0.
- **How it showed:** While a copy hung for 12 s, the gateway said for 9 s to hold, which loaded a line to 125%. The pool's stream said to keep the last rows, which gave 75%.
- **Cause:** The two have different rules for a silent copy, and the manual states both.
- **Tried:** None yet.
- **Test:** `tests/bugs/gateway/hung-copy-gets-opposite-orders.py`, an expected failure.
