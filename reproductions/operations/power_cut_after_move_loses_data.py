"""A power cut within about 30 s of the documented move empties the journal and the token file on every replica.

Steps, with each data directory on ext4 on a loop device: a release executes, and the fleet stops in order. It grows
from one onboard host to three, by the commands of docs/deployment.md, "Changing the fleet". It flies, and a second
release executes. 7 s later all hosts lose power. They start, and both commands are read.
With --tokens the gateway requires a token. With --before-start the power cut precedes the first start.
With --control the file systems are synced directly after the move.

Promises: DUR-1, API-3, SEC-2.

This is fixed: see journal/bug-412-power-cut-after-move-loses-data.md.
"""

import subprocess
import sys
import time
from pathlib import Path

from deployment import require_executed, require_setup
from operations_support import change_fleet, send_with_token
from operator_procedures import IS_CONTROL, ReconfigurableDeployment, list_addresses, run_isolated
from power_cut import LoopDisk

from fleet import Json, wait_until

GATEWAYS = list_addresses(101, 3)


def cut_power(fleet: ReconfigurableDeployment, disks: list[LoopDisk]) -> None:
    fleet.stop_hosts()
    for disk in disks:
        disk.shut_down_filesystem()
    for replica_file in Path("/dev/shm").glob("gerrow-*"):
        replica_file.unlink()
    for disk in disks:
        subprocess.run(["umount", disk.directory], check=True)
        disk.mount_image()


def start_fleet(fleet: ReconfigurableDeployment, token: str) -> bool:
    """Returns whether aircraft 0 accepts commands within 20 s."""
    fleet.start_hosts()
    path = "/v1/aircraft/0"
    return bool(wait_until(lambda: send_with_token(GATEWAYS[0], token, path=path)[1].get("accepts_commands"), 20, 0.1))


def release_cargo(token: str, command_id: str) -> Json:
    body = {"id": command_id, "action": "release-cargo", "is_new_id": True}
    return require_executed(
        send_with_token(GATEWAYS[0], token, "POST", "/v1/aircraft/0/commands?wait_ms=9000", body)[1]
    )


def test_power_cut_after_move(binary: str) -> str | None:
    with ReconfigurableDeployment(binary) as fleet:
        fleet.write_fleet_file(1, list_addresses(1, 1), [GATEWAYS])
        fleet.run_keygen()
        disks, token = [LoopDisk(fleet, host) for host in list_addresses(1, 3) + GATEWAYS], ""
        if "--tokens" in sys.argv:
            token_file = f"{GATEWAYS[0]}/tokens.json"
            token = fleet.require_success("token", "add", "pilot", "--rights", "hazardous", "--token-file", token_file)
        require_setup(start_fleet(fleet, token), "the first start failed")
        commands = [release_cargo(token, "before-move")]
        fleet.terminate_hosts()
        for disk in disks:
            disk.sync_filesystem()
        require_setup(change_fleet(fleet, 1, list_addresses(1, 3), [GATEWAYS]), "keygen required no move")
        for disk in disks if IS_CONTROL else []:
            disk.sync_filesystem()
        if "--before-start" not in sys.argv:
            require_setup(start_fleet(fleet, token), "the start after the move failed")
            commands.append(release_cargo(token, "after-move"))
        time.sleep(7)
        cut_power(fleet, disks)
        for pattern in ("*/data/gateway-0/journal.sqlite", "*/tokens.json", "*/data/*/controller-?/entries*"):
            print(f"bytes in {pattern}: {[path.stat().st_size for path in fleet.root.glob(pattern)]}")
        if not start_fleet(fleet, token):
            return f"no service 20 s after the power cut: {[send_with_token(host, token) for host in GATEWAYS]}"
        time.sleep(3)
        for expected in reversed(commands):
            actual = send_with_token(GATEWAYS[0], token, path=f"/v1/command?id={expected['id']}")[1]
            if actual.get("stages") != expected["stages"]:
                return f"the journals lost {expected['id']}: {actual.get('stages')}, expected {expected['stages']}"
    return None


run_isolated(test_power_cut_after_move)
