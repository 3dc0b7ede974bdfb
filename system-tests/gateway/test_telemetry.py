"""Bug 602: telemetry outlasts the disks of the replicas."""

import time

from launcher import CreateFleet, Fleet, Topology
from launcher.processes import wait_until


def record_telemetry(fleet: Fleet) -> str:
    """Returns the path of a past interval, of which every replica has at least 3 points."""
    time.sleep(6)
    return f"/v1/aircraft/0/telemetry?duration_ms=4000&until_ms={int(time.time() * 1000) - 1500}"


def test_telemetry_outlasts_the_replacement_of_every_replica(start_fleet: CreateFleet) -> None:
    fleet = start_fleet(Topology(onboard_count=1, ground_count=3, replica_count=3))
    path = record_telemetry(fleet)
    for machine in fleet.replicas:
        machine.stop()
        machine.erase_disk()
        machine.start()
        fleet.wait_until_healthy()
        assert machine.api.read_metric("telemetry_backlog_seconds") == 0
    assert len(fleet.api.get_json(path)["points"]) >= 3


def test_backup_includes_the_telemetry(start_fleet: CreateFleet) -> None:
    fleet = start_fleet(Topology(onboard_count=1, ground_count=1))
    path, gateway = record_telemetry(fleet), fleet.replicas[0]
    expected = fleet.api.get_json(path)["points"]
    fleet.read_output("backup", "backup.sqlite", "--data-directory", gateway.address)
    gateway.stop()
    gateway.erase_disk()
    fleet.read_output("restore", "backup.sqlite", "--data-directory", gateway.address)
    gateway.start()
    fleet.wait_until_healthy()
    assert len(expected) >= 3
    assert fleet.api.get_json(path)["points"] == expected


def test_reply_never_omits_the_points_of_an_unreachable_replica(start_fleet: CreateFleet) -> None:
    fleet = start_fleet(Topology(onboard_count=1, ground_count=3, replica_count=3))
    first, second, holder = fleet.replicas
    path = record_telemetry(fleet)
    for machine in fleet.replicas:
        machine.stop()
    for machine in first, second:
        for segment in machine.get_data_directory("gateway").glob("telemetry-*"):
            segment.unlink()
        machine.start()
    wait_until(lambda: first.api.send_request("GET", "/v1/aircraft").status == 200, "two replicas have a leader")
    reply = first.api.send_request("GET", path)
    assert reply.status == 503
    assert holder.address in reply.body["error"]
    holder.start()
    fleet.wait_until_healthy()
    assert len(first.api.get_json(path)["points"]) >= 3


def test_failover_leaves_the_last_hour_readable(start_fleet: CreateFleet) -> None:
    fleet = start_fleet(Topology(onboard_count=1, ground_count=3, replica_count=3))
    record_telemetry(fleet)
    leader, followers = fleet.get_replica_roles()
    leader.kill()
    record_telemetry(fleet)
    for machine in followers:
        assert len(machine.api.get_json("/v1/aircraft/0/telemetry?duration_ms=3600000")["points"]) >= 3
