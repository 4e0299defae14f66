"""With deploy/alerts.yml, a machine that is "down or cut off" raises one alert.

Prometheus, which `PROMETHEUS` names, scrapes four machines. The fourth is started with another pool's key, so it and
the others can't hear each other, though all four can be scraped. With `--control` it is killed instead.
"""

import json
import os
import shutil
import subprocess
import time

from harness import CONTROL, Stuck, main
from harness.pool import Pool
from harness.processes import free_port, http
from harness.script import CLEANUP, ROOT, TOP


def check():
    if not (program := os.environ.get("PROMETHEUS") or shutil.which("prometheus")):
        raise Stuck("it needs Prometheus")
    x = Pool(4, 1, buses="30-40")
    x.start("m1", "m2", "m3", "m4")
    x.settle()
    x.stop("m4")
    if not CONTROL:
        (TOP / "other").mkdir()
        x.pool("other", "init", "m4=127.0.0.1:1")
        shutil.copy(TOP / "other/pool.key", TOP / "m4")
        x.start("m4")
    targets = [f"127.0.0.1:{x.metrics[it]}" for it in x.machines]
    config = {
        "global": {"scrape_interval": "4s", "evaluation_interval": "2s"},
        "rule_files": [str(ROOT / "deploy/alerts.yml")],
        "scrape_configs": [{"job_name": "flexgate-pool", "static_configs": [{"targets": targets}]}],
    }
    (TOP / "prometheus.yml").write_text(json.dumps(config))
    port = free_port()
    words = [program, "--config.file=prometheus.yml", f"--web.listen-address=127.0.0.1:{port}"]
    CLEANUP.callback(subprocess.Popen(words, cwd=TOP, stderr=subprocess.DEVNULL).kill)
    time.sleep(55)
    alerts = json.loads(http(port, "/api/v1/alerts")[1])["data"]["alerts"]
    is_lost = lambda it: (
        it["state"] == "firing" and it["labels"]["alertname"] == "FlexgateMachineLost"
    )
    named = sorted(it["labels"]["machine"] for it in alerts if is_lost(it))
    if not named:
        raise Stuck("no alert fired")
    return named == ["m4"], f"FlexgateMachineLost fires for {named}"


main(check)
