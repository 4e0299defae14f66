# slight-overload-hides-lack-of-room

State: fixed. Rank 3.

- **Found by:** a model tester. 0.6.0 does the same.
- **How it showed:** A line of 100 MVA carried 100.7, and an area's stated miss could add 35. The only alarm was for 0.7 MVA. At 99 MW the alarm said that it may carry 134.
- **Cause:** The audit left out a branch that is overloaded at the setpoints, since that has an alarm of its own. That alarm leaves the miss out.
- **Fix:** An overload of the intact grid that a miss makes worse also raises "lacks room". It is only reported, so no day is solved more often. A trip that overloads a branch at the setpoints still has only its own alarm.
- **Cost:** Most overloads now raise both alarms.
- **Test:** Its script.
