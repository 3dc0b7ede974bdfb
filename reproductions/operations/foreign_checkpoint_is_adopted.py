"""A checkpoint that is copied in from another fleet must not become this fleet's airframe.

Steps: two fleets of one host fly in turn, and the first cuts its fuel valve. Copy its checkpoint over the second's, and
start the second. `--control` copies nothing. A start that exits with 2 passes.

Promise: OPS-4, on another fleet's data `host` changes nothing and exits with 2. See
journal/bug-112-foreign-files-without-an-id.md.
"""

import shutil

from operator_procedures import IS_CONTROL, ReconfigurableDeployment, execute_action, list_addresses, run_isolated

from fleet import wait_until


def test_checkpoint(binary: str) -> str | None:
    with ReconfigurableDeployment(binary) as fleet:
        [host] = list_addresses(1, 1)
        checkpoint_path, foreign_path = (
            fleet.root / host / "data/aircraft-0/airframe/checkpoint",
            fleet.root / "foreign",
        )
        for action, fields in (("cut-fuel-valve", {}), ("set-heading", {"value": 45})):
            fleet.write_fleet_file(1, [host], [[host]])
            fleet.run_keygen(has_new_secret=True)
            fleet.start_hosts()
            fleet.wait_for_flight()
            execute_action(host, 0, action, action, **fields)
            fleet.terminate_hosts()
            if not foreign_path.exists():
                checkpoint_path.rename(foreign_path)
                shutil.rmtree(fleet.root / host)
                for path in fleet.root.glob("fleet.toml.*"):
                    path.unlink()
        if not IS_CONTROL:
            shutil.copy(foreign_path, checkpoint_path)
        fleet.start_hosts()
        if wait_until(lambda: fleet.supervisors[host].poll() == 2, 3):
            return None
        fleet.wait_for_flight()
        return (
            "the aircraft flies with the other fleet's cut valve" if fleet.physics.get_latest()["is_fuel_cut"] else None
        )


run_isolated(test_checkpoint)
