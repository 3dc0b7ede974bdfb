"""While its own name does not resolve, `gerrow host` ignores SIGTERM and SIGINT.

Steps: start `gerrow host --name fc0` while fc0 is not in /etc/hosts and no name server runs. Send SIGTERM and
SIGINT, and wait 10 s. `--control` puts fc0 in /etc/hosts. Both /etc/hosts and /etc/resolv.conf are private bind
mounts.

Promise: OPS-8, the supervisor runs "until SIGINT or SIGTERM" (docs/deployment.md).

This is fixed: see journal/bug-050-sigterm-ignored-while-resolving.md.
"""

import signal
import subprocess
import time

from deployment import require_setup
from operator_procedures import IS_CONTROL, ReconfigurableDeployment, list_addresses, run_isolated

from fleet import wait_until


def test_signals(binary: str) -> str | None:
    with ReconfigurableDeployment(binary, has_external_physics=False) as fleet:
        hosts_line = f"{list_addresses(1, 1)[0]} fc0\n" if IS_CONTROL else ""
        for name, text in (("hosts", f"127.0.0.1 localhost\n{hosts_line}"), ("resolv.conf", "nameserver 127.0.0.1\n")):
            (fleet.root / name).write_text(text)
            subprocess.run(["mount", "--bind", fleet.root / name, f"/etc/{name}"], check=True)
        (fleet.root / "fleet.toml").write_text('aircraft = 1\nhosts = ["fc0"]\n')
        fleet.run_keygen()
        fleet.start_hosts("fc0")
        time.sleep(2)
        supervisor = fleet.supervisors["fc0"]
        require_setup(supervisor.poll() is None, f"gerrow host exited: {fleet.read_log('fc0')}")
        supervisor.send_signal(signal.SIGTERM)
        supervisor.send_signal(signal.SIGINT)
        has_exited = wait_until(lambda: supervisor.poll() is not None, 10)
        print(fleet.read_log("fc0"), end="")
        return None if has_exited else "gerrow host was still running 10 s after SIGTERM and SIGINT"


run_isolated(test_signals)
