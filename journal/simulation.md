# The simulation

## The problem

Real processes can't show a missing sync, since a killed process leaves its writes in the page cache.
They are also slow, and don't replay. The simulation must run the code that ships: Raft, recovery,
the client API, the retrying client and the area's agent.

## Options

- **turmoil** simulates TCP, so TLS and HTTP/2 would have run too, at a cost for every seed. Its file
  system is unstable. The code already reaches the world through `Transport` and `Disk`.
- **One paused tokio runtime for everything** is the cheapest, but can't kill or pause the tasks that a
  library spawns for itself.
- **A paused runtime for each process, stepped 4 ms at a time (chosen).** Dropping the runtime is a
  kill, and not stepping it is a pause, with its timers all firing late. A seed plays 20 s of faults
  and two clean cycles, in about 0.4 s of processor time. Neither of the others was built.

Three things had to be pinned down for a seed to replay:

- openraft's election timeouts, through its `DeterministicRng`.
- tokio's `select!` and the order in which a `watch` wakes its receivers. Their seed can be set only
  under `--cfg tokio_unstable`, hence `.cargo/config.toml`.
- The order in which a dying runtime drops its tasks, which follows process-wide task IDs. So nothing
  in the simulated network acts on `Drop`: it resets a dead process's calls itself, in order.

## What the tests found

| found by | what | fix |
| --- | --- | --- |
| the first real drill | `RealDisk::rename` didn't create the folder it moved into, so no payload could be saved. The simulated disk has no folders, so 1,500 seeds had passed | Create it, and run one test against both disks |
| reading the backup again, after bursts began to send only a majority of copies | A backup copied whatever files the replica had, so it could silently lack a payload that the replica had yet to fetch | Copy exactly what the log names, or fail |
| seed 1205, once snapshots came more often | After a power cut, two of three replicas waited for ever for an archive page. Only the third had taken a snapshot, so it had the only file, which was damaged | A starting replica makes the pages of its own log again, and offers them |
| the set scenarios, with hundreds of other timings | An acknowledged summary could be [lost to two wipes in turn](registry.md#a-copy-that-was-wiped-before-its-entry). Two scenarios were themselves wrong for 2% of timings: one damaged a file that no backup needs, and one took three disks from a summary that was on only those | Refuse the entry. Damage a named payload. Let the copies arrive first |
| a profile of the fan-in | rcgen's default key is P-384, whose handshakes were the top cost in user space | P-256 |

A checker that finds nothing proves little, so there are nine planted bugs, at least one for each
promise. Random seeds catch seven. The other two have set scenarios:

- **Unchecked ties** survived a minute of random seeds. An honest area withdraws within milliseconds
  of a switch, and a gate must fall inside that moment.
- **An entry acknowledged before its sync** needs the power to fail everywhere just after a submit.
  The first scenario for it was wrong: the restarted area sent the same bytes under the same version,
  which hid the loss from promise 1, and only promise 3 fired. It now submits bytes of its own.
