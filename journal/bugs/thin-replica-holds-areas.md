# thin-replica-holds-areas

State: open. Rank 2.

- **Found by:** a model tester, on `28777fa1`.
- **How it showed:** One follower's link thinned to 10 Mbit/s. One or two of its four or five areas fell back, while it said that it served.
- **Cause:** Not proven. Answers to its uploads probably wait behind its own repair, while pings don't.
- **Fix:** None yet. [The work on overload](../overload.md) leaves it open.
- **Test:** None in the project.
