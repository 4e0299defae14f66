# python-repeat-undoes-hold

State: fixed. Rank 2.

- **Found by:** a model tester, on `3027a093`.
- **How it showed:** A release took effect, and its answer was lost. Another administrator held the area. The program repeated its request, and the area was released again.
- **Cause:** The client gave each call with no `seen` the present revision, a repeat too.
- **Fix:** The process remembers the revision of each order until that has had a final answer, and the error carries it for other processes. Writing it into the caller's request would have had every later use of that object refused.
- **Cost:** If the very same order is meant anew after `unknown`, and another has come between, it is refused once.
- **Test:** `tests/bugs/orders/python-repeat-undoes-hold.py`.
