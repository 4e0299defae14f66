"""Replica 1 is killed between writing a summary and syncing it. Its thinly provisioned disk is full for its next start only.

The area repeats its submit, and replicas 1 and 2 acknowledge it. Then the power fails, and replica 2 loses its disk.
The write errors are the kernel's own: ext4 on a loop device over a full tmpfs. It needs `cc` and the right to mount.
--control leaves room on that disk.
"""

import atexit
import shutil
import subprocess
import time

import grpc
from replicas import CONTROL, HERE, Cluster, Stuck, calls, expect, main, say, summary, unix, until


def run(*words):
    subprocess.run(list(map(str, words)), check=True)


def thin_disk(cluster):
    pool, disk = cluster.top / "pool", cluster.top / "registry-1/disk"
    pool.mkdir(), disk.mkdir()
    run("mount", "-t", "tmpfs", "-o", "size=100m", "tmpfs", pool)
    atexit.register(subprocess.run, ["umount", "--lazy", pool])
    run("truncate", "-s", "256M", pool / "image")
    run(
        "mkfs.ext4",
        "-q",
        "-b",
        4096,
        "-N",
        512,
        "-E",
        "nodiscard,lazy_itable_init=0,lazy_journal_init=0",
        pool / "image",
    )
    run("fallocate", "-l", "1M", pool / "image")
    run("mount", "-o", "loop", pool / "image", disk)
    atexit.register(subprocess.run, ["umount", "--lazy", disk])
    run("cc", "-O2", "-shared", "-fPIC", "-o", cluster.top / "die.so", HERE / "die_at_sync.c")
    cluster.environment[1] = {
        "LD_PRELOAD": str(cluster.top / "die.so"),
        "DIE_IF": str(cluster.top / "die"),
    }


def check():
    cluster = Cluster(
        replicas=3, areas=1, proxied=True, config="reserve_mb = 8", before_start=thin_disk
    )
    area, cycle, pool = cluster.areas[0], cluster.cycle(), cluster.top / "pool"
    cluster.submit_all(each=1)
    cluster.caught_up()

    def cut_off_3(is_cut):
        for (a, b), link in cluster.links.items():
            link.cut = is_cut and 3 in (a, b)

    cut_off_3(True)
    cluster.submit_all(each=1, at=[1, 2])
    run("sync", "-f", cluster.state(1))
    stamp, payload = area.stamp(), summary(area.name, unix(cycle.start), 300_000)
    submission = calls.Submission(
        version=stamp.counter, cycle=cycle.number, terms=area.terms, payload=payload
    )
    request = calls.SubmitRequest(stamp=stamp, submission=submission)
    (cluster.top / "die").touch()
    try:
        cluster.call_at(1, area.name, "Submit", request, calls.Done, 5)
        raise Stuck("the first attempt was acknowledged")
    except grpc.RpcError:
        expect("replica 1 to die", lambda: cluster.running[1].poll() is not None)
    (cluster.top / "die").unlink()

    if not CONTROL:
        subprocess.run(
            ["dd", "if=/dev/zero", f"of={pool / 'others'}", "bs=4k"], capture_output=True
        )
        cluster.start(1)
        until(lambda: cluster.running[1].poll() is not None, 5)
        say("the start on the full disk:", cluster.log(1).strip().splitlines()[-1][-110:])
        cluster.stop(1)
        (pool / "others").unlink()
    cut_off_3(False)
    cluster.start(1)
    cluster.caught_up()
    cut_off_3(True)
    cluster.call(area.name, "Submit", request, at=[1, 2])
    cluster.acknowledged[area.name, stamp.counter] = (cycle.number, payload)

    # The gentlest power cut: all that can be written is, and only the page cache is lost.
    cluster.stop_all()
    run("umount", cluster.state(1).parent)
    run("mount", "-o", "loop", pool / "image", cluster.state(1).parent)
    holders = [n for n in cluster.members if (area.name, stamp.counter) not in cluster.lacking(n)]
    shutil.rmtree(cluster.state(2))
    cut_off_3(False)
    cluster.start(*cluster.members)
    time.sleep(2)
    bad = cluster.unreadable()
    return (
        not bad,
        f"the acknowledged summary was on the disks of {holders}; with replica 2's lost, it is {next(iter(bad.values()), 'readable')}",
    )


main(check)
