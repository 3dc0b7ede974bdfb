"""`gerrow keygen` forgets a layout that has flown once its key directory is reused, and a retry releases again.

Steps: a fleet flies on one machine, and a release executes. The fleet file gets a replacement machine, with a typing
error in its address. The operator deletes the old key file, since `keygen` replaces none, and runs it with the same
--output-directory. The operator corrects the address, and runs it again. It says nothing of a move, so the new machine
is started, and the client retries the ID. With --control each run has its own --output-directory.

Promises: B2; docs/deployment.md, "no machine starts on [a blank directory] while data may have to move".

This is fixed: see journal/bug-411-reused-key-directory-executes-again.md.
"""

from operator_procedures import (
    IS_CONTROL,
    ReconfigurableDeployment,
    execute_action,
    list_addresses,
    retry_action,
    run_isolated,
)

from fleet import wait_until


def test_reused_key_directory(binary: str) -> str | None:
    old_host, mistyped_host, new_host = list_addresses(1, 3)
    with ReconfigurableDeployment(binary) as fleet:
        fleet.write_fleet_file(1, [old_host], [[old_host]])
        fleet.run_keygen()
        fleet.start_hosts()
        fleet.wait_for_flight()
        execute_action(old_host, 0, "drop", "release-cargo")
        fleet.terminate_hosts()
        (fleet.root / f"keys-1/{old_host}.keys").unlink()
        for host in (mistyped_host, new_host):
            fleet.write_fleet_file(1, [host], [[host]])
            if not IS_CONTROL:
                fleet.key_generation_count = 0
            fleet.run_keygen()
        print("the flown layout is stored:", f'"{old_host}"' in (fleet.root / "fleet.toml.layouts").read_text())
        fleet.start_hosts()
        if wait_until(fleet.is_fleet_flying, 10, 0.1):
            retry_action(new_host, 0, "drop", "release-cargo")
        if wait_until(lambda: fleet.physics.count_releases() > 1, 1):
            return "the new machine started on a blank directory, and one ID released cargo twice"
    return None


run_isolated(test_reused_key_directory)
