# A restart beside a dead replica

## The problem

Every start counted as a possible rollback. So with one replica of three dead, one crash stopped the exchange until an override.

## Options

Only the chosen one was built.

| evidence that the log is whole | why not, or why |
| --- | --- |
| The kernel's boot ID, in `state` | A folder can be put back with no reboot |
| A mark beside the key | A second sync for each write, and both folders can go back together |
| The other's word on what it had acknowledged | The dead one may have led |
| **A note in `/dev/shm`, written after each sync and before its acknowledgement** | Chosen. It needs no sync, and ends with the boot |

## A wrong guess

We first took a whole log to be enough. But another machine may have served under the same number meanwhile. So the note lists the starts that the log accounts for,
and a replica doesn't count if any answer knows of another. A restarted replica used to forget such starts, so the note also keeps those that it has answered.

## What is left

A reboot, or a new container, still waits. A machine that is rolled back with its memory, to a time within the same process, looks like one that paused, as it did before.
