"""The manual's commands for `move-data`, run for a second change, reopen a cut fuel valve.

Steps: an aircraft flies, and its single gateway moves to another machine with the commands of docs/deployment.md,
"Changing the fleet". It flies again, and cuts its fuel valve. Move the gateway once more with the same commands in the
same directory, as a shell runs pasted lines, and start. `--control` deletes `old` and `new` between the two changes.

Promise: PHY-1, the airframe keeps its valve across restarts.

This is fixed: see journal/bug-172-second-move-installs-first-copy.md.
"""

import os
import shutil
import subprocess
import time

from deployment import require_setup
from operator_procedures import IS_CONTROL, ReconfigurableDeployment, execute_action, list_addresses, run_isolated

# `ssh` is a shell function that works on each host's local directory. The rest is the manual's text.
COMMANDS = """
ssh() { local host=$1; shift; bash -ec "$(sed "s|/var/lib/gerrow|$PWD/$host|g; s|gerrow:|$UID|" <<<"$*")"; }
gerrow() { "$BINARY" "$@"; }
for host in $OLD_HOSTS; do
  mkdir -p old/$host && ssh $host 'tar -C /var/lib/gerrow -c data' | tar -C old/$host -x
done
gerrow move-data fleet.toml old --output-directory new
for host in $(ls new); do
  tar -C new/$host -c data | ssh $host 'mkdir -p /var/lib/gerrow/incoming && cd /var/lib/gerrow &&
    tar -C incoming -x && chown -R gerrow: . && mv -T --backup=numbered incoming/data data && rmdir incoming'
done
"""


def move_gateway(fleet: ReconfigurableDeployment, host: str) -> None:
    fleet.terminate_hosts()
    environment = {**os.environ, "OLD_HOSTS": " ".join(fleet.hosts), "BINARY": fleet.binary}
    fleet.write_fleet_file(1, fleet.onboard_hosts, [[host]])
    fleet.run_keygen()
    subprocess.run(["bash", "-c", COMMANDS], cwd=fleet.root, env=environment)
    fleet.start_hosts()


def test_second_change(binary: str) -> str | None:
    with ReconfigurableDeployment(binary) as fleet:
        gateways = list_addresses(11, 3)
        fleet.write_fleet_file(1, list_addresses(1, 1), [gateways[:1]])
        fleet.run_keygen()
        fleet.start_hosts()
        fleet.wait_for_flight()
        move_gateway(fleet, gateways[1])
        fleet.wait_for_flight()
        execute_action(gateways[1], 0, "cut", "cut-fuel-valve")
        time.sleep(1)
        require_setup(fleet.physics.get_latest(0)["is_fuel_cut"], "is_fuel_cut is false after the cut")
        for name in ("old", "new") if IS_CONTROL else ():
            shutil.rmtree(fleet.root / name)
        move_gateway(fleet, gateways[2])
        time.sleep(5)
        return None if fleet.physics.get_latest(0)["is_fuel_cut"] else "is_fuel_cut is false; expected true"


run_isolated(test_second_change)
