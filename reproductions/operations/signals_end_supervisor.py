"""Signals other than SIGINT and SIGTERM end `gerrow host`: SIGILL, SIGTRAP, SIGFPE and SIGSYS at once, SIGABRT,
SIGSEGV and SIGBUS by the second.

Steps: send each signal twice to a new supervisor, 0.3 s apart. `--control` sends SIGHUP and SIGQUIT.

Promise: OPS-8, "other signals are logged and ignored".

This is fixed: see journal/bug-149-fault-signals-end-supervisor.md.
"""

import resource
import signal
import time

from deployment import require_setup
from operator_procedures import IS_CONTROL, ReconfigurableDeployment, list_addresses, run_isolated

from fleet import wait_until

SIGNAL_NAMES = (
    ["SIGHUP", "SIGQUIT"] if IS_CONTROL else ["SIGILL", "SIGTRAP", "SIGFPE", "SIGSYS", "SIGABRT", "SIGSEGV", "SIGBUS"]
)


def test_signals(binary: str) -> str | None:
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    with ReconfigurableDeployment(binary) as fleet:
        [host], fatal_names = list_addresses(11, 1), []
        fleet.write_fleet_file(1, list_addresses(1, 1), [[host]])
        fleet.run_keygen()
        for index, name in enumerate(SIGNAL_NAMES):
            fleet.start_hosts(host)
            require_setup(
                wait_until(lambda: fleet.read_log(host).count("Gateway of") > index, 10),
                "the host did not start within 10 s",
            )
            for _ in range(2):
                fleet.supervisors[host].send_signal(getattr(signal, name))
                time.sleep(0.3)
            fatal_names += [name] if fleet.supervisors[host].poll() is not None else []
            fleet.terminate_hosts(host)
            time.sleep(0.3)
        return f"{fatal_names} ended the supervisor" if fatal_names else None


run_isolated(test_signals)
