# Running the checks side by side

**The problem.** A run of `.ci/run` took 26 to 27 minutes on 32 cores. Its steps ran in turn. The 660 scripts ran 24 at a time, and mostly waited: they averaged 22 s each.

**What changed.**

- The lints, the installs and the build run together. Clippy has a build folder of its own, since cargo locks a folder.
- The Rust tests, the scripts, the S3 tests and the other Python tests then run together.
- There are two scripts for each core. Areas on one set of cores share a board of turns, so each worker has three cores that no other has as a set. `--maxschedchunk 1` keeps long scripts from queueing behind one worker.
- `PROPTEST_RNG_SEED` is set in `.cargo/config.toml`, which seeds every property test in one place.
- The `race` state is gone. Fifteen of its sixteen cases decide since their bugs were fixed. The last was [a limit](bugs/late-commit-publishes.md), and was deleted.

**Not taken.** `cargo nextest` would run the test programs side by side, but the README's command is `cargo test`, and CI should run that. Building the crates that have no numerics unoptimised halved a build's CPU time, but made a replica use 2.3 times the CPU, and the seeded simulation lives on that code.

**Figures.** On a machine that was also compiling, at a load of about 90, the scripts took 6 minutes but for one that timed out, and the Rust tests 17 minutes. The registry's model checks and the optimiser's days were a third of those.

With little else running, and the dependencies already built, a whole run took 17 minutes. The build took 3.4, the scripts 6.3, and `cargo test` 13.5. So the run is not halved. `cargo test` runs its 114 programs one after another, and most cores are idle for the last six minutes.

## Two runs of the Rust tests

Two `cargo test` runs share out the test programs, which took CI from about 14 minutes to 9 or 11. But with both beside the scripts, each of two runs on a quiet machine failed two or three scripts, never the same ones.
Three of those five showed real races. One was [the script's own race](pool.md#a-handover-that-seemed-to-lose-the-outputs), and one is [a lead](leads-untried.md). The second run now starts when the scripts have ended, which gives the scripts the load that they had before. No test was changed.

## A switch that came late under load

`linked-switch-is-lost --deaf` failed once, in a run beside a soak, drills and a release build. The registry lacked two switches after the script's 10 s, and that run kept no logs.
A copy of the script that waits on to tell late from lost held in 96 runs on loaded cores, with no wait over 2.3 s. With about 20 busy processes a core it failed in 1 of the 19 runs that got started, and the switches came 0.8 s later.
So load probably explains it, but we can't show that for the run that failed. The script is unchanged.

## The scripts run alone

Four of five full runs on 0.7.0's first fixes failed, each on other tests. With over 900 scripts, a fault that shows once in 200 runs of one script is common.

| failure | cause | change |
| --- | --- | --- |
| A console's test couldn't listen | It let go of its port before the replica took it, and a script got it meanwhile. The S3 server's ports had the same gap | They stay bound, as every other test's do |
| `gateway-restart-forgets-trip` never saw the area again | It failed in 1 of 210 runs under load. Its master was c104's client, which had to reconnect. The harness's own master saw the area after each of 500 restarts of the gateway, on the same load | It uses that master. Its steps, times and verdict are unchanged |
| Scripts that check a promise of a few seconds, never the same ones | Their processes shared 32 cores with 63 other scripts, the Rust tests and a browser | The scripts run after all other tests, three for every two cores |

`one-period.py` still has c104's client reconnect, since that is what it tests.
The builds of 0.5.0 and 0.6.0 run beside the Rust tests, at the lowest priority, so the scripts of upgrades are no longer skipped.
