"""A replica that is killed while it copies the leader's journal reports a damaged disk at its next start.

Steps: Store 120,000 commands on a single gateway, and add two replicas. Kill one when its write-ahead log exceeds
20, 35, 38 or 41 MiB during the copy, and restart it. Got: It catches up, but logs that the journal is damaged and
keeps a `damaged` copy of the write-ahead log. Expected: No such file. SQLite overwrites frames within a transaction
and corrects their checksums only at the commit, so the write-ahead log is not corrupt.
"""

import shutil
import signal

from deployment import Deployment, get_json, require_setup

from fleet import run_main, wait_until


def reproduce_fault(binary: str) -> str | None:
    with Deployment(binary, aircraft_count=8, gateway_count=1) as fleet:
        fleet.start_hosts()
        fleet.wait_for_steady_state()
        fleet.populate_journal(fleet.gateway_hosts[0], 120_000)
        fleet.stop_hosts(signal_number=signal.SIGTERM)
        fleet.configure_hosts(onboard_count=1, gateway_count=3)
        fleet.start_hosts(*fleet.onboard_hosts, *fleet.gateway_hosts[:2])
        require_setup(wait_until(fleet.find_leader, 30, 0.05), "no leader was elected within 30 s")
        replica = fleet.gateway_hosts[2]
        wal_path = fleet.get_gateway_directory(replica) / "journal.sqlite-wal"
        for size_mib in (20, 35, 38, 41):
            shutil.rmtree(fleet.root / replica, ignore_errors=True)
            fleet.start_hosts(replica)
            require_setup(
                wait_until(lambda: wal_path.exists() and wal_path.stat().st_size > size_mib << 20, 20, 0.05),
                f"{wal_path.name} did not exceed {size_mib} MiB within 20 s",
            )
            fleet.stop_hosts(replica)
            fleet.start_hosts(replica)
            require_setup(
                wait_until(lambda: "commands" in get_json(replica, "/v1/commands"), 60, 0.05),
                "the replica did not catch up within 60 s",
            )
            fleet.stop_hosts(replica)
            if damaged_files := list(fleet.get_gateway_directory(replica).glob("*damaged*")):
                log_line = next((line for line in fleet.read_log(replica).splitlines() if "damaged" in line), "")
                return (
                    f"the replica caught up, but kept {damaged_files[0].name} "
                    f"({damaged_files[0].stat().st_size >> 20} MiB) "
                    f"and logged: {log_line}"
                )
    return None


if __name__ == "__main__":
    run_main(reproduce_fault)
