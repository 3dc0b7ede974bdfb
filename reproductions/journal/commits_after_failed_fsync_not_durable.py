"""Checks that commands are durable after an fsync has failed and the disk has recovered.

Steps: a single gateway's directory is ext4 on a thin-provisioned device. The pool is exhausted for about 2 s, during
one submission, and then freed. The gateway logs "the journal can be written again", and acknowledges five commands.
Its host is killed, and the file system is synced, unmounted cleanly and mounted again. `--control` never exhausts
the pool.

Promise (API-3, DUR-1): a submission is answered once it is durable.

The steps name the failure that the script detects. Its cause and its fix are in
journal/bug-014-commits-after-failed-fsync.md.
"""

import time

from deployment import Deployment, get_json, post_command, require_executed, require_setup, submit_command
from gateway_fault_tools import IS_CONTROL, ThinVolume, enter_isolated_namespaces

from fleet import run_main, wait_until


def run_test(binary: str) -> str | None:
    with Deployment(binary, gateway_count=1) as fleet:
        host = fleet.gateway_hosts[0]
        volume = ThinVolume(fleet, fleet.get_gateway_directory(host))
        fleet.start_hosts()
        fleet.wait_for_flight()
        require_executed(submit_command(host, "warm-up"))
        volume.trim_free_blocks()
        require_executed(submit_command(host, "before-fault"))
        if not IS_CONTROL:
            volume.exhaust_pool()
        print(f"during the fault: HTTP {post_command(host, 'during-fault', is_new_id=True, wait_ms=1000)[0]}")
        time.sleep(1)
        volume.free_pool()
        time.sleep(2)
        require_setup(
            wait_until(lambda: submit_command(host, "after-fault").get("state") == "executed", 20, 0.5),
            "the gateway did not recover",
        )
        expected = [require_executed(submit_command(host, f"release-{index}", "release-cargo")) for index in range(5)]
        time.sleep(1.5)
        fleet.stop_hosts(host)
        volume.remount_volume()
        fleet.start_hosts(host)
        fleet.wait_for_flight()
        actual = [get_json(host, f"/v1/commands/{command['id']}") for command in expected]
        print(*(line[:210] for line in fleet.read_log(host).splitlines() if "journal" in line), sep="\n")
        if changed := [after for before, after in zip(expected, actual, strict=False) if before != after]:
            fields = {name: changed[0].get(name) for name in ("state", "operator", "position", "ttl_ms", "error")}
            return (
                f"{len(changed)} of 5 commands that were acknowledged after the recovery were not on the disk; the "
                f"first is now {fields}"
            )
        return None


enter_isolated_namespaces()
run_main(run_test)
