"""One replica can't write its log, and its service manager starts it every 2 s, as deploy/ says. A burst is then never saved.

The replicas are 20 Mbit/s apart, and 120 areas each send one summary of 330 kB, and repeat it until it is acknowledged.
A file size limit stands in for the full disk. With --control that replica stays down. --five uses five replicas.
"""

from concurrent.futures import ThreadPoolExecutor

from lib import *

AREAS, SUMMARY_BYTES, PATIENCE_S = int(os.environ.get("AREAS", 120)), 330_000, 60
LINK_BYTES_S = float(os.environ.get("LINK_BYTES_S", 2.5e6))


def check(top, cleanup, control):
    c = Cluster(top, cleanup, replicas=5 if "--five" in sys.argv else 3, hands=AREAS)
    pool = ThreadPoolExecutor(AREAS)
    hands = list(pool.map(lambda area: Hand(c, area).start(), c.hands))
    requests = [hand.submission(pad_bytes=SUMMARY_BYTES) for hand in hands]
    broken = next(n for n in c.members if n != c.leader())
    c.kill(broken)
    c.links.set([pair for pair in c.links.ports if isinstance(pair[0], int)], rate=LINK_BYTES_S)
    over, causes, starts = threading.Event(), [], []

    def service_manager():
        limited = [
            "sh",
            "-c",
            'trap "" XFSZ; ulimit -f 0; exec "$0" registry --config config.toml',
            FLEXGATE,
        ]
        while not over.is_set():
            process = subprocess.Popen(
                limited, cwd=top / c.name(broken), stderr=subprocess.PIPE, text=True
            )
            while process.poll() is None and not over.wait(0.02):
                pass
            process.kill()
            starts.append(process.communicate()[1].strip().splitlines()[-1:])
            over.wait(2)

    def submit(hand, request):
        while time.monotonic() - began < PATIENCE_S:
            try:
                hand.client.at(
                    c.members[hand.client.home % len(c.members)],
                    "Submit",
                    request,
                    began + PATIENCE_S - time.monotonic(),
                )
                return time.monotonic() - began
            except Failed as failed:
                if failed.kind not in ("unknown", "unavailable"):
                    raise Stuck(str(failed))
                causes.append(str(failed))
            hand.client.home += 1
            time.sleep(random.uniform(0.125, 0.25))

    manager = threading.Thread(target=(lambda: None) if control else service_manager)
    manager.start()
    cleanup.callback(lambda: (over.set(), manager.join()))
    time.sleep(1)
    began = time.monotonic()
    saved = sorted(filter(None, pool.map(submit, hands, requests)))
    again = sum("a replica started" in it for it in causes)
    print(
        f"{len(starts)} starts, the last of which said {starts[-1:]}; {again} uploads were turned back for a start"
    )
    last = f", the last after {saved[-1]:.1f} s" if saved else ""
    return (
        len(saved) == AREAS,
        f"{len(saved)} of {AREAS} summaries were saved in {PATIENCE_S} s by a healthy majority{last}",
    )


run_check(check)
