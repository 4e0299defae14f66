# Telling a stop from a rollback

An old disk looks just like that of an area that was killed earlier, so [the station](station.md) took every stop for a gap, at full power either way.
A tester showed the price: three minutes of downtime withdrew a passed period's outputs, and [overloaded a line](bugs/unseen-gap-overdraws-batteries.md).
The options were weighed by reading, and only the last was built.

| option | why not |
| --- | --- |
| The same boot, journal and rows | A file system can be rolled back with no boot |
| Also the files' times of change | A snapshot of the volume brings those back too |
| Have the gateway read the stores | Not every area has one |
| A seal in shared memory, with the files' inodes and times, and when they were written | Chosen |

`station.md` had turned such a witness down because it helps no reboot and no standby. That is still so, but there it was to replace the gap, and here it only
spares one. The seal is removed before each change of the files and set after it, so a kill between the two leaves a gap.

A stop is spared only if the seal fits the files, is no later than the journal's last heartbeat, and the replicas show that the boot clock has missed no time
since. The last rules out a snapshot with memory. A start that finds that another process has run spares nothing.

**A wrong guess:** that the plant then followed the files. One that reads the API or a gateway is told to hold while the area is down. So the stop is booked as an
interval from the rows to a hold. That costs nothing in the direction in which the rows were going.

It costs one small file in `/dev/shm` for each folder of outputs, until the next boot. A container that loses that folder gets a gap, as before.
