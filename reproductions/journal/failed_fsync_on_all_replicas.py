"""Checks that commands are durable after an fsync has failed on all three replicas.

Steps: each replica's directory is ext4 on its own thin-provisioned device. All pools are exhausted for 2 s, during a
submission, and then freed. Five releases are acknowledged. The replicas are killed, and their file systems are
unmounted cleanly and mounted again. `--control` never exhausts the pools.

Promise (API-3, DUR-1): a change is on two replicas' disks before a client sees it.

Journal: journal/bug-014-commits-after-failed-fsync.md
"""

import time
from types import SimpleNamespace

from deployment import Deployment, get_json, post_command, require_executed, require_setup, submit_command
from gateway_fault_tools import IS_CONTROL, ThinVolume, enter_isolated_namespaces

from fleet import run_main, wait_until


def test_durability(binary: str) -> str | None:
    with Deployment(binary) as fleet:
        hosts = fleet.gateway_hosts
        owners = {
            host: SimpleNamespace(root=fleet.root / f"{host}-disk", exit_stack=fleet.exit_stack) for host in hosts
        }
        volumes = [ThinVolume(owners[host], fleet.get_gateway_directory(host), size_mib=64) for host in hosts]
        for volume in volumes:
            volume.trim_free_blocks()
        fleet.start_hosts()
        fleet.wait_for_flight()
        require_executed(submit_command(hosts[0], "warm-up"))
        for volume in [] if IS_CONTROL else volumes:
            volume.exhaust_pool()
        print(f"during the fault: HTTP {post_command(hosts[0], 'during-fault', is_new_id=True, wait_ms=1000)[0]}")
        time.sleep(2)
        for volume in volumes:
            volume.free_pool()
        failed_count = sum("cannot write the journal" in fleet.read_log(host) for host in hosts)
        require_setup(
            IS_CONTROL or failed_count >= 2, f"a write failed on {failed_count} replicas; expected at least 2"
        )
        has_recovered = wait_until(lambda: submit_command(hosts[0], "after-fault").get("state") == "executed", 20, 0.5)
        require_setup(has_recovered, "the replicas did not recover")
        expected = [require_executed(submit_command(hosts[0], f"drop-{index}", "release-cargo")) for index in range(5)]
        fleet.stop_hosts(*hosts)
        for volume in volumes:
            volume.remount_volume()
        fleet.start_hosts(*hosts)
        fleet.wait_for_flight()
        actual = [get_json(hosts[0], f"/v1/commands/{command['id']}") for command in expected]
        if changed := [after for before, after in zip(expected, actual, strict=True) if before != after]:
            return f"{len(changed)} of 5 acknowledged commands were not on the disks; the first is now {changed[0]}"
    return None


enter_isolated_namespaces()
run_main(test_durability)
